# Handing over to a new program

Every restart of a node failed its proxies' requests: 190 to 420 of them at 1,000 a second. Passing only the listening socket had already
shown no failure in ten idle restarts, with a longest wait of 1.03 s, but it dropped every open connection and needed a peer to become ready.
SIGHUP had no handler and ended the process; certificates reload by themselves, so nothing depended on it.

## One process or two

| Option | For | Against |
|---|---|---|
| A second process opens the store beside the first, as nginx does | No wait at all | The store has one writer, whose recovery truncates files that the other has mapped. The process ID changes, which breaks systemd's simple units and containers. Twice the memory. |
| systemd keeps the sockets over a restart | No code | Connections close, and the node is not ready until it has reached a peer |
| `execve` between requests | One owner of the store, one process ID, any supervisor | Requests wait for the start and the replay. A crash of the new program cannot be undone. |

The third was chosen. Only it was built.

## Taking a connection from net/http

`net/http` has no call that returns an idle connection, and its buffer may hold the start of the next request.

| Option | Verdict |
|---|---|
| Close idle connections, as `Shutdown` does | A request in flight is lost, and nginx's `auth_request` and many libraries do not repeat it |
| `Hijack` in the handler | It needs a request, so it misses idle connections, and cannot end a chunked response |
| A server of our own on `http.ReadRequest`, or fasthttp for every route | It would repeat chunking, `Expect`, deadlines and the cancellation of contexts, on which watches and uploads depend |
| A `net.Conn` below `net/http` that returns one line or one sized body at a time | Chosen. `net/http` still decides where a request ends, so two parsers cannot disagree. |

The property test found one case that the design had missed. A client may send a line end after a body. `net/http` skips it after a POST,
but the next program has not seen that POST and answered 400. Line ends before a request are now always skipped.

## Other decisions

- **No `Drain`.** A graceful stop fails `/readyz`, `PING` and waits for an index, to move traffic away. In a handover each would be a failed read.
- **Long requests first.** Once connections are suspended, one slow request makes all others wait. So the node first waits, while it serves, for a moment without one.
- **The bound is tied to a position.** The new program takes it only if its store has exactly the position, with its hash, at which the old one stopped. A failed
  sync or a lost tail of the log then needs no rule of its own.
- **The old settings travel along.** An address that is in use passes the check, because the check must bind nothing. The old program then must not read the file again.
- **So does the command line.** The first version returned with the arguments of the failed program, so a wrapper script with a bad flag failed the old program too.

## The wait

`BenchmarkUpgrade` at 4M keys and 3,000 puts/s, one run of 0895b1e on eight cores: no read failed, and the longest waited 531 ms at a replica, 373 ms at a follower and
524 ms at the leader. That meets the required 1 s, and misses the goal of 200 ms.

| Part | Time | Source |
|---|---|---|
| Suspending the connections and stopping the node | 18 to 27 ms | The nodes' logs |
| From `execve` to the node's start | 140 to 245 ms | The logs |
| Of that, the kernel freeing the old memory | 25 ms for 760 MB of mapped chunks, and 70 ms for each 400 MB of heap and values | A program that only maps and executes |
| Of that, the Go runtime, package initializers and flags | 45 ms | `epilog version` |
| Opening the node | 190 to 325 ms | The logs |
| Of that, mapping 1,000 chunks; opening the log | 65 ms; 37 ms | A profile of `store.Open` |
| Of that, the replay | 5.5 µs for each change, two thirds of it decoding | The same |

The fixed parts alone are about 250 ms, so no shorter replay reaches the goal. It would take opening the store in a second process while the first one serves.

Without a new checkpoint the replay would be up to 180,000 changes, and more while a replica writes its checkpoint at a twelfth of a core: 1 s or more by the rate above.
With one, written without pacing in 0.6 to 1 s, it was 2,000 to 3,300 changes. A site that is cut off cannot have one, because every node must write the same checkpoints,
so it can exceed 1 s. A private checkpoint would fix that, at the price of a second kind of base. The leader marks a requested checkpoint at most every 30 s, so a
rolling upgrade at most doubles the fleet's checkpoints at the rated load.

A second run of `BenchmarkUpgrade`, at 09521e5c on 32 cores, was stopped after 84 s by a timeout that was too short for it, and gave no figure.
