# One memory budget for all clients

## Problem

Each protocol had brought its own bound on clients' memory, with three implementations between them.

| Owner | Covered | MiB | When full |
|---|---|---|---|
| `service` | Writes, in three tiers; bodies of HTTP reads, in two | 352; 48 | A queue in order of arrival, for 10 s |
| `etcd` | Requests | 256 | The first that fits, for 15 s |
| `etcd` | Responses | 448 | The first that fits, for 5 s |
| `resp` | Large buffers, for each listener | 256 | Refused at once |

An etcd write queued twice, in the adapter and in the service. The metric of reserved bytes showed only the first row. Nobody could state a node's bound
without adding up three documents.

## Options

| Option | Outcome |
|---|---|
| One counter, with a higher limit for each more urgent class | Rejected on paper. Isolation then works in one direction only: either readers without a token can block an import, or an import delays the watchers of a rule set. And the largest request waits for an empty budget, which steady small writes never leave |
| The service's tiers on `x/sync/semaphore`, with reservations that can grow | Built, and it deadlocked; see below |
| **The same table of tiers, with a queue that growth may pass** | Adopted, as package `service/budget` |

There is one `Budget` for each node: a share for writes and one for reads, each with three tiers by size. It totals 1,248 MiB, where the old ones
totalled 1,360, or 1,616 with a Unix socket. An etcd call has one reservation, which covers the larger of its request and its response.

## Growth

An etcd request grows when it is decoded, and a response or a Redis buffer while it is built. Holders that fill a tier and all grow wait for each other.
The old request budget kept 64 MiB for that. Now a reservation that cannot grow at once moves to the next tier, so every wait points to a larger tier.

That leaves the last tier. The first version used a semaphore, and a test of twelve concurrent transactions hung for its whole timeout: a committed one needed
30 KB more for its response, and queued behind a new one that was waiting for its memory. Two changes followed. Growth passes the queue, which a semaphore cannot express.
And a response replaces its request's size instead of adding to it, so a write's response seldom needs more.
Several responses that together outgrow the last tier still wait until one times out, as before.

## Cost

Old and new alternately, on a machine with a load average of 10 to 20. The rows for whole processes include the [limit on unsent bytes](stalled-watchers.md).

| | Before | After |
|---|---|---|
| gRPC read of one key, with its client, µs | 43.7 / 43.5 / 39.4 | 42.9 / 38.7 / 38.3 |
| 1,000 concurrent gRPC puts of 50 KiB and 200 of 256 KiB, s | 1.25 / 1.23 / 0.97 | 1.30 / 0.98 / 1.11 |
| Gateway range of 30 MB, ms | 124 / 122 / 121 | 123 / 123 / 125 |
| Redis `GET` of 1 MB, ms | 1.21 / 1.03 / 0.99 | 1.15 / 0.88 / 0.83 |

None of these differences is beyond the noise. The code shrank by only about 40 lines: the queue and the detection of stalls are needed once anyway.

The price of sharing is that readers of one protocol can now fill a tier for those of another. So a Redis client that stalls a large reply now loses its connection when
someone waits, as an etcd client does. An HTTP read that waits for its `min_index` is not evicted, and holds its body's size meanwhile.
