# The HTTP read path

A proxy that asks a node about each request pays for one HTTP get or `/v1/authorize`. On one core that ran at 0.1 to 0.25 of Valkey's GET, while the
node's Redis protocol matched Valkey. So the store was not the cost. The aim was at least 0.6, and the goal 1.

`BenchmarkReadsOnOneCore` in test/compat gives the server's processor time for each read: 500,000 keys, skewed, on 64 connections without pipelining, with
every answer checked. Unless a table says otherwise, the machine was shared and saturated, and Valkey itself varied between 6 and 12 µs. Only rows of one run are comparable.

## The roofline

One read needs one `recv` and one `send`, which includes the loopback's delivery. That is about all of Valkey's time, so 1 is the limit for a server
that makes system calls. An HTTP response also has eleven header lines, which the API promises.

| A server with that response, a constant body and no store; `wrk`, three runs | µs |
|---|---|
| `net/http` | 46, 49, 51 |
| fasthttp 1.80 | 12, 17, 9 |

So `net/http` was nearly the whole cost. For each request it builds a context, starts a goroutine that waits for the client to leave, sets deadlines,
and copies and sorts the headers.

## Options

| Option | Verdict |
|---|---|
| fasthttp for the hot routes | Fast enough, but it keeps a connection from its first request to its last. A Go client mixes gets with watches and uploads on one connection, and a handover needs the bytes that were read ahead. Its handlers also have other types, so each hot route would exist twice. Not built. |
| fasthttp for all routes | It has no context that ends when the client leaves, which waits and writes rely on. Not built. |
| Answer ordinary GETs between the socket and `net/http`, where [the handover](handover.md) already stands | Chosen. A strict recognizer builds an `http.Request`, and the same handler runs with a buffer as its writer. |

The chosen path is speculative. Its context has already ended, so whatever would wait fails at once. After any error the response is dropped and `net/http` serves
the same bytes, so there is one place that reports errors. A fuzz test compares the recognizer with `http.ReadRequest`, and another test the responses and counters of both paths.

## What each change gained

| Change | Measure | Get, µs | Authorize, µs |
|---|---|---|---|
| The quick path, with a goroutine for each connection | End to end, medians of three | 58.6 to 21.8 | 54.3 to 25.6 |
| No `url.ParseRequestURI` for a plain target | `BenchmarkQuickRead`, medians of five | 5.9 to 5.7 | 8.9 to 8.4 |
| The query in a slice instead of a map, and no copy of a subrequest | The same | 5.7 to 5.8 | 8.4 to 6.4 |
| A pooled exchange, shared storage for header values, no write timer | The same | 5.8 to 4.9 | 6.4 to 5.2 |
| The Redis protocol's event loops, now shared | End to end, medians of three | 23.0 to 19.4 | 20.0 to 16.9 |

The second row is within the noise; it saves one allocation of 14. The event loops also cut the reads over 5 ms from 7% to 1.5% on a saturated core.

Wrong guess: that the loops would gain no throughput, as they had shown none for Redis. Probably an HTTP request touches more stack, which is cold in
each of 64 goroutines and warm in one loop; that was not measured.

## The result

Three alternating runs of a9b6628 on reserved cores of the shared machine, as a fraction of Valkey's rate:

| Request | Through `net/http` | Now |
|---|---|---|
| Authorize | 0.15, 0.15, 0.19 | 0.84, 0.61, 0.65 |
| Get | 0.19, 0.15, 0.15 | 0.75, 0.53, 0.59 |
| Get with a token | 0.18, 0.14, 0.18 | 0.67, 0.48, 0.47 |

Authorize meets 0.6. A get is at that limit, and misses it with a token. The first run had the least interference, by Valkey's own time.

## What remains

A profile of a get is flat: system calls 52%, the store's lookup and decoding 9%, checksums and the copy of the value 4%, building and writing
the response's headers 8%, parsing 5%, allocation 5%. Reaching Valkey would take handlers that write bytes instead of an `http.Header`, and so a second copy of each.

A connection with TLS still goes through `net/http`, which performs the handshake only on a `*tls.Conn` of its own. So do HTTP/1.0 and `Connection: close`.

## On an idle machine

One run of `BenchmarkReadsOnOneCore` at 09521e5c, with three rounds and Valkey 9.1.0. Each cell has the microseconds of a read, and the fraction of Valkey's rate.

| Round | Valkey | Authorize | Get | Get with a token | Redis protocol |
|---|---|---|---|---|---|
| 1 | 8.4 | 12.4; 0.68 | 12.3; 0.68 | 13.6; 0.62 | 9.1; 0.92 |
| 2 | 9.4 | 12.6; 0.75 | 14.5; 0.65 | 14.7; 0.64 | 9.0; 1.04 |
| 3 | 8.7 | 14.3; 0.61 | 14.5; 0.60 | 13.5; 0.65 | 10.3; 0.84 |

All three HTTP requests meet 0.6 here, narrowly. The token's cost is within the spread of the rounds.
