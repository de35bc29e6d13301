# grpc-go in place of our own gRPC server

## Problem

The first release had a gRPC server of its own on the HTTP/2 framer ([etcd-protocol.md](etcd-protocol.md)). It was fast, but we
would have had to follow every HTTP/2 vulnerability ourselves, and it refused ordinary load: a thousand concurrent puts of 50 KiB
from one client failed on its limit for unread requests. A site needs 6,700 reads/s. The target for the replacement was 1.5 times
etcd's rate.

## The cost

`experiments/etcdreads`: 100,000 keys with 700-byte values, skewed serializable reads through etcd's Go client, 128 in flight on
8 connections, every answer checked, no writes. Each server is pinned to the same one CPU, and they alternate every 200 ms. **The
32-core machine had a load average of 100 to 300**, so that CPU was shared and the absolute rates are low. Each cell has three runs.

| Request | Server | Thousand per second | Server CPU µs per request |
|---|---|---|---|
| One key, first series | etcd 3.7.4 | 9.9 / 8.6 / 11.8 | 78 / 83 / 70 |
| | Our own server | 17.8 / 16.9 / 26.2 | 24 / 23 / 18 |
| | grpc-go | 13.7 / 12.5 / 16.2 | 53 / 53 / 47 |
| Second series | etcd | 8.8 / 10.5 / 11.1 | 83 / 74 / 75 |
| | Our own server | 19.9 / 29.1 / 36.0 | 21 / 18 / 18 |
| | grpc-go | 12.6 / 15.8 / 16.2 | 52 / 47 / 51 |
| Third series | etcd | 8.8 / 8.0 / 7.0 | 90 / 102 / 112 |
| | Our own server | 35.1 / 39.6 / 32.3 | 19 / 20 / 22 |
| | grpc-go | 14.0 / 12.4 / 12.5 | 60 / 64 / 66 |
| 100 keys, third series | etcd | 1.0 / 1.2 / 1.3 | 756 / 679 / 616 |
| | Our own server | 1.5 / 1.8 / 2.3 | 500 / 435 / 354 |
| | grpc-go | 1.6 / 1.9 / 2.3 | 498 / 428 / 355 |

The read path was the same in all three series. One-key reads ran at 1.38 to 1.78 times etcd's rate, with a median of 1.46, and
took 1.47 to 1.70 times less CPU. So **the target is about reached, not clearly met**, and it has not been measured on a quiet
machine. A small read costs 2.2 to 3.2 times the CPU that it did. Ranges of 100 keys cost the same.

| Variant, one key | Server CPU µs per request |
|---|---|
| etcd, in the same series | 97 / 81 / 83 |
| No stream workers | 71 / 59 / 63 |
| 32 workers | 65 / 62 / 57 |
| 128 workers | 58 / 59 / 54 |
| 256 workers, adopted | 60 / 56 / 52 |
| 256 workers and `GOGC=800` | 54 / 54 / 49 |

Growing stacks is still a fifth of the server's time in a one-process profile, presumably because each collection shrinks the
workers' stacks and a small heap collects often. More heap headroom gains about 6%. It was not adopted, because every site would pay
the memory. Static windows and encoding straight from the store were kept from the earlier experiment.

## Bounding memory

grpc-go reads a whole unary request before any handler or interceptor runs, and `SendMsg` returns once a response is queued. Left
alone, it holds 4 MiB for each open call.

| Option for requests | Why not |
|---|---|
| A slot of 4 MiB before each `RecvMsg` | A few slow uploads would block every small read, and an idle watch would hold a slot for good |
| Metering in a `mem.BufferPool` | It runs on the connection's reader, so waiting there blocks the requests that would free memory |
| Parsing frames in the `net.Conn` | That is our own HTTP/2 again |
| **Read the length prefix, wait for the budget, read the rest** | Adopted. A stream's window of 64 KiB holds the client back meanwhile. |

The price is that `ReadMessageHeader` and `Read` belong to grpc-go's internal transport stream, and are reached through an interface
assertion. An upgrade that changes them fails every test of a call. Responses use the public API: each 64 KiB piece is a buffer
whose return to its pool says that it was written.

What went wrong on the way:

- **The bursts still failed after the switch.** The leader refuses more than 64 large transactions at once, and writes above
  24 MB/s. Our own client retries, but etcd's do not. Now a node admits 32 large writes at a time, and the adapter repeats a write
  that was refused as overloaded for 10 s. At each of three voters, 1,000 puts of 50 KiB then took 2.3 to 2.5 s, and 200 of 256 KiB
  2.2 s, which is that rate limit.
- **A second without input is not a stall.** Four clients sent 3,000 puts of 1 MiB at once. In both runs, a connection paused for
  over a second and was closed, which left 740 and 326 outcomes unknown. With 10 s, none was in two runs: 1,229 and 1,426 puts
  succeeded, the rest were refused, and anonymous memory peaked at 753 and 732 MiB, the store's and the garbage included. Those runs
  admitted 192 MiB of large requests.
- **Admitted transactions could deadlock**, found by reading. Their decoded size is known only once they are read, so a full budget
  left each waiting to grow. Admission now stops at 128 MiB, and the next 64 MiB are for growth only.
