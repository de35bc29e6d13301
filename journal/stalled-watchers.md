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
