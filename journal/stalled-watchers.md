# Watches: resumption and stalled clients

## Resumption

Three responses named an index from which resuming was wrong.

- An HTTP watch at a node behind `from_index` reported the node's own index as progress, so a mirror replayed old rule sets.
  Progress now starts at `from_index` minus one and never falls. Sending nothing until the node has caught up was the alternative,
  but clients take silence for a dead connection. The Go client does not treat that index as observed, since it may not be committed.
- etcd's `created` response had the current revision, as etcd's own does. npm's `etcd3` resumes after it, so a revision over its 4 MiB
  message limit was skipped at the first reconnection. It now has the revision before the start.
- The `created` response before a compaction notice had the same flaw.

That client still cannot receive such a revision: it now reports `RESOURCE_EXHAUSTED` until its limit is raised. Splitting the revision
would hide that, but it would expose half a rule set, and etcd's Go client, which resumes after its last event, would skip the rest.
Fragments keep the revision in their headers, because that client reports the first fragment's header for the merged response.

## Stalled watchers

Each watcher built its own copy of a large transaction, under a budget of 256 MiB whose shares expired after 5 s. Ten stalled
watchers delayed the others by 50 s. An expired share freed no memory, so the budget bounded nothing either.

| Option | Outcome |
|---|---|
| Keep the copies, and disconnect stalled holders sooner | The delay still grows with their number |
| **Read the operations while they are sent** | Adopted. A watcher holds one fragment, and the store has no budget at all. It is enough for HTTP and for history. |
| Stream etcd's events in the same way | gRPC needs a message's length first, and removing repeated keys takes memory for each key |
| Share etcd's encoded revision between identical watches | Slightly different ranges defeat it |
| **Share it in key order, so that any range is a slice** | Adopted, above 64 KiB. A revision has one event for each key, so its order carries no meaning. |

Watchers that stall at different revisions can still fill the budget of responses. One that accepts nothing for a second while another
call waits loses its connection, and resumes later. That second is the only delay that a stalled watcher can cause, each time the
budget fills. grpc-go keeps queued output after a handler returns, so ending only the stream would free nothing.

Reading lazily means that an event can fail halfway. HTTP then breaks the connection, so the line stays incomplete.

One commit of 300,000 keys with 100-byte values, and watchers on a replica's etcd gateway, three of which read. Single runs, at the same
time, with a load average near 280 on 32 cores, so compare the times only with the row without stalled watchers.

| Build | Stalled watchers | The whole line arrived after | Peak anonymous memory |
|---|---|---|---|
| First release | 10 | 19 s for one reader, over 40 s for two | 1,407 MiB |
| New | None | 3.1 s | 184 MiB |
| New | 10 | 2.2 s | 184 MiB |
| New | 200 | 4.4 s | 212 MiB |
| New | 50, with nested ranges | 3.0 s | 274 MiB |
| New, sharing only if one range covers the other | 50, none covering another | 4.7 s | 676 MiB |
| New, also if it covers the keys that changed | The same | 2.9 s | 194 MiB |

At a load average of 78 the line took 0.7 s without stalled watchers and 0.6 s beside ten.
I had expected covering ranges to be enough; the sixth row showed that they are not. Over HTTP, beside ten stalled watchers, all five
readers had the start of the transaction within 0.1 s of the commit.

## Faults on mapped values

A lookup verified a value under a guard against SIGBUS and then returned the mapped bytes. Truncating the store's files between the lookup
and the copy ended the process in HTTP, in the Redis protocol and in the embedded replica, and the etcd adapter had the same gap. Each
now copies inside a guard, which records the damage. Guarding the loop body inside `Scan` would have covered every caller, but Go forbids an
iterator to recover a panic of its loop body. An HTTP GET copies through a buffer, because HTTP/2 reads its argument on another goroutine.

## Many stalled watchers, and the kernel's send buffers

1,200 watchers of the etcd gateway stopped reading, while one read, under 25 transactions a second of 50 keys with 1,000-byte values and
`prev_kv`. The reader was up to 17 s late on three cores.

A profile of the replica had 51% of its time in `write`, and 28% in encoding. `/proc/net/tcp` showed why: **3,210 MiB in send queues**. Linux
grows a connection's send buffer up to 4 MiB, although the peer's window is closed. So each stalled watcher kept
accepting revisions, about 25 of them, and the node served 1,201 watchers at 2.6 MB/s each until the buffers were full. No budget saw that memory.

| Option | Outcome |
|---|---|
| Disconnect stalled watchers sooner | Not tried. They do not look stalled until the work is done |
| A small `SO_SNDBUF` | Not tried. It also counts the bytes in flight, so it would cap a distant client's throughput |
| Skip the private encoding of a revision that turns out to be large | Not tried. It is the 28%, and leaves the rest |
| **`TCP_NOTSENT_LOWAT` of 32 KiB on the listener** | Adopted. A write blocks once that much is unsent, so a stalled watcher costs one revision |

Replica, voter and clients pinned to three cores of a machine with a load average of 15 to 40:

| Build | Stalled | Greatest delay of the reader, s | Replica's CPU, s | Send queues, MiB |
|---|---|---|---|---|
| Before | 1,200 | 17.3 / 11.5 / 5.9 | 47 / 42 / 25 | 3,210 |
| This change alone | 1,200 | 0.38 | 6.6 | 37 |
| With [one budget](client-memory.md) too | 1,200 | 0.15 / 0.31 / 0.15 | 5.5 / 5.3 / 5.2 | 37 |
| The same | 0 | 0.02 | 2.6 | 0 |

The remaining delay is presumably the first revision, which all 1,201 take. The replica's peak resident memory rose from 250-330 MB to about 380 MB.
On loopback, a scan of 30 MB took 105 to 111 ms before and 104 to 107 ms after. A long round trip was not measured; the limit does not count bytes in flight.

The option applies to HTTP too, whose watches have the same buffers. It does not apply to the Redis protocol, which has no fan-out, and whose clients
may send a whole pipeline before they read a reply: a smaller buffer would block both sides sooner.
