# The etcd protocol

## Txn responses without a new leader API

The leader returns only an index and whether the conditions held. etcd's clients also expect `prev_kv`, deleted
counts, and reads from the middle of a transaction. Computing those on the leader would put scans and large responses
on the sequencer. Instead, the adapter commits, waits for the local apply, and evaluates the transaction on its own
state just before the commit, with `writeset` layers for the earlier operations. The cost is a new failure: the write
commits, but the node cannot read that state. It is reported as `Unknown`, with the revision.

Nested comparisons and `ignore_value` do not fit one `txn.Request`. They are evaluated on a linearizable read and
committed on the condition that their inputs are unchanged.

An unknown outcome is `Unknown` too. gRPC defines etcd's own choice, `Unavailable`, as retryable.

## The differential test

Five seeds, 43,000 requests and 280,000 watch events gave the same answers and errors as etcd 3.7.4. On the way:

- It found one bug. A nested Txn that put a key in one branch and deleted it in the other was refused as a duplicate.
- It showed that etcd's duplicate check depends on the order of nested transactions. We now accept the same requests.
  The generator leaves out those that put and delete one key, because our watch sends the net effect.
- The generator also leaves out a limit with a sort target and no sort order, where etcd's source limits before it sorts.

## Range rate

grpc-go has since replaced the server that this section chose; see [grpc-server.md](grpc-server.md).

The target was 3x etcd. Setup: 102,000 keys with 700-byte values, skewed serializable reads through etcd's Go client,
128 in flight on 8 connections, no writes. **The 32-core machine had a load average of 70 to 130**, so the pinned CPUs
were shared and absolute figures are poor. Consecutive runs varied by 2x, which hid every difference. The figures
below come from alternating the servers every 200 ms. Each row has three runs.

### Tuning grpc-go: about 1.9x at best

| One CPU | Server CPU µs per request |
|---|---|
| etcd | 111 / 90 / 121 |
| grpc-go, defaults | 65 / 57 / 82 |
| 256 stream workers | 57 / 57 / 73 |
| Static windows, so no bandwidth pings | 61 / 66 / 80 |
| Response encoded straight from the store | 64 / 56 / 72 |
| No staleness header | 65 / 55 / 79 |
| 32 MiB heap ballast | 66 / 64 / 84 |
| Workers, windows and encoding | 58 / 48 / 65 |

The guess was that the codec and the garbage collector mattered most. They did not. In the profile, `serveRange` took
15% of the time and growing goroutine stacks 18%. Most of the rest was grpc-go's work for each stream.

### A server on the HTTP/2 framer: 4.5x

`internal/api/grpcserver` uses the framer and HPACK of `golang.org/x/net`. A local Range of up to 16 KiB is answered on
the connection's goroutine, and the answers to one read share one write. Everything else runs on its own goroutine.

| Request | CPUs | Server | Thousand per second | Server CPU µs per request |
|---|---|---|---|---|
| One key | 1 | etcd | 9.3 / 9.3 / 9.2 | 80 / 81 / 82 |
| | | tuned grpc-go | 19.0 / 18.2 / 19.7 | 45 / 47 / 43 |
| | | grpcserver | 42.1 / 40.4 / 41.9 | 17 / 17 / 17 |
| One key | 4 | etcd | 12.6 / 15.5 / 23.3 | 103 / 100 / 91 |
| | | tuned grpc-go | 19.4 / 23.4 / 32.9 | 54 / 54 / 48 |
| | | grpcserver | 28.7 / 35.8 / 51.4 | 22 / 21 / 20 |
| The same, later | 4 | etcd | 19.2 / 21.6 / 25.5 | 89 / 91 / 89 |
| | | tuned grpc-go | 28.0 / 39.6 / 35.8 | 48 / 46 / 47 |
| | | grpcserver | 51.6 / 67.1 / 60.0 | 18 / 18 / 19 |
| 3 keys, descending | 1 | etcd | 7.6 / 7.0 / 6.9 | 98 / 106 / 111 |
| | | grpcserver | 35.5 / 28.1 / 35.5 | 23 / 29 / 23 |
| 100 keys, descending | 1 | etcd | 1.6 / 1.5 / 1.6 | 538 / 604 / 533 |
| | | grpcserver | 2.9 / 3.0 / 3.4 | 324 / 312 / 283 |

With 4 CPUs the load generator saturated no server: grpcserver used 0.6 to 1.2 cores, and etcd 1.3 to 2.3. Ranges of
100 keys gain only 2x, and have not been profiled.

The price is about 700 lines of flow control and stream state to maintain, and no compression. The design also bounds
the unread requests of a connection, and holds a large response's memory reservation until it is sent. It is tested
with grpc-go's client and fuzzed, and was checked once with etcdctl 3.4 and with curl's nghttp2. The commit "Answer
small etcd reads on the connection's goroutine" removed the grpc-go version.
