# Large transactions beside the log

## Problem

[The window](admission-window.md) holds the log to about 5 MB/s of staging around the globe, on links of 25 MB/s. That is the price of the promise: a site applies the log in order, and its link may
narrow at any time. Staging alone took 1.4 s for 7 MB of random values and 3.9 s for 100 MB, where the link needs 0.66 and 1.6 s. The targets for the whole command are 1.5 and 5 s.

The planned rival was a **body**: a large transaction travels beside the log as chunks, and one small record commits it. A second data path had to win by measurement, above all on one-core hosts.

## Options

| Option | Verdict |
|---|---|
| Bodies as files in the store's format, which the commit record names | Not built. Every reader of the log would need them: replay, catch-up, followers, watches, a vouch and Raft's durability, with rules for deleting them. It would also spare sites the work for each key, which the kept design does not. |
| Pull the bodies with catch-up's receiver | Not built. It samples 22 peers and polls each every 250 ms, which suits minutes. Gossip's stripes already form a balanced tree that survives failures. |
| Send the fragments in full through Raft, and beside the log only to the sites | Not built. The leader would send each voter both copies, or be the only source of 18 groups. |
| **Send fragments ahead of the log, and treat the shorter block as a compression on the wire** | Kept, as [the prefetch](../docs/design/prefetch.md) |

The kept design changes no disk format but the block's, and no line of the store, the followers, the watches or the backups. A node that lacks an attachment has an ordinary gap. It deletes nothing, though: the window, the
restarts and the patches of a staging all remain, because the log still carries small transactions, the start of large ones, and everything on small hosts.

## Hosts with spare cores

`epilog-bench publish`, six replicas on the emulated network, in three alternating runs each on a dedicated 32-core machine. The addresses ran beside the other cases, on cores of their own.
Cells have the times in seconds, and then the one-key p99 over the steady one. 7 MB of JSON is too small for a prefetch.

| | 7 MB of random values | 100 MB | A million addresses | Their rollback |
|---|---|---|---|---|
| The log alone (e7e60d76) | 2.02, 1.88, 1.84; 1.24, 1.59, 1.54 | 7.15, 5.82, 5.93; 1.23, 1.51, 1.50 | 9.24, 5.96, 5.97; 3.01, 1.56, 1.38 | 6.01, 5.29, 4.97; 1.42, 1.08, 1.38 |
| With prefetch (58be7960) | 1.65, 1.53, 1.60; 1.25, 1.38, 1.32 | 3.80, 3.80, 3.90; 1.15, 1.07, 1.38 | 5.91, 5.96, 5.93; 1.34, 1.35, 1.38 | 4.83, 5.14, 5.42; 1.51, 1.94, 1.20 |

The changes on the way, mostly from single runs on eight cores of a busy machine, so only large differences mean anything:

| Change | Before | After |
|---|---|---|
| The receiver proposes the initial rate, and the leader compresses on two cores | A flow starts at 1.25 MB/s and at most doubles in each round trip. Staging 100 MB took 3.2 s. | 2.75 s |
| A minimum rate: what has just arrived | Late packets of the emulator passed for a queue. One site fell from 14 to 1 MB/s and took 4 s instead of 2. | No such fall in three quiet runs, whose staging took 2.2 to 2.5 s |
| A maximum rate, and one budget for the log and the announcements | 211 to 2,937 packets overflowed a link in each run, and the p99 reached 534 ms, in three quiet runs | No overflow in the runs above |

## One-core hosts

The question for more machines: which design is better when every site has one slow core and relays for others? Five voters and 33 one-core replicas in three regions, on 38 virtual machines, with 5% loss and 200 Mbit/s.
The runs were consecutive, one each. Hypervisors took 2 to 50% of a host, and that changed from minute to minute, so differences under a third mean nothing. Cells have seconds, and the one-key p99 in ms.

| Least pace, in rated loads | Design | Steady p99 | 7 MB | Random | 100 MB | Addresses | Rollback |
|---|---|---|---|---|---|---|---|
| 1, as before | Log | 283 | 3.99; 380 | | 36.1; 437 | | |
| 1 | Prefetch | 290 | 3.32; 419 | 8.00; 473 | 34.9; 352 | 34.9; 751 | 28.4; 882 |
| 3, with half the reserve | Log | 408 | 1.36; 294 | 5.26; 587 | 17.3; 457 | | |
| The same | Prefetch, charged 0.3 of the log's CPU time for a byte | 339 | 1.86; 435 | 3.62; 940 | 15.3; 1,011 | | |
| The same | Prefetch, charged 0.9; the leader's host lost a third of its time | 249 | | 3.85; 535 | 22.3; 583 | 25.2; 753 | 13.2; 600 |
| 4 | Log | 325 | | 3.26; 477 | 31.8; 652 | 16.8; 758 | 19.6; 594 |
| Target | | | 1.8 | 4 | 15 | 12 | 8 |

**Neither design wins there.** We had guessed that bulk data costs a site a third of what gossip does, since it has no parity and travels in bursts. But a member of the mesh used about 0.15 core-seconds for each MB
either way: the packets cost the time, and it also feeds the leaves. At 4 MB/s those members had no idle time left, and the log queued for 500 ms behind work that the window did not see.

**The limit of both was [the rule of the spare CPU](admission-spare-cpu.md).** The median host had 0.7 cores idle. But the worst of 33 nearly always had no more than the reserve of 0.4, so staging stayed at its floor of one rated load.

## Decision

- A prefetch starts only if the spare CPU allows more than the window does. So small hosts keep the log alone, and hosts with about two idle cores get the gain.
- Its bytes are charged like the log's, and announcements pause while a site has a queue.
- Up to four rated loads, staging may use the reserve down to 0.15 cores. A plain floor of four was simpler, but in the model it put 380 ms of queue on a host that has only 0.2 cores to spare. **This exact rule did not run on
  real hosts.** With the spare CPU that the traces show, 0.25 to 0.55 cores, it lies between the rows for 3 and 4.

## What failed

- **Waiting for the slowest site, for at most 2.5 s.** The existing tests of the guaranteed rate failed, rightly: one silent site stopped a staging. The log now overtakes an attachment as soon as it would have reached it alone.
  Against a site that confirms nothing, a staging then took at most 2% longer than in the log. The first version took 6% longer, because the log's fragments ended at each attachment, and blocks with only announcements postponed them.
- **"Nothing waits for attachments, so they cannot endanger the promise."** They share the link with the log. `narrow-link-staging` reached a staleness of 2.94 s and then failed with 3.05 s, where the log alone has 2.7: a link that narrows was flooded until its site
  was 1 s stale, on top of a full window. A site now cancels after 350 ms of added delay, and the window leaves room for that. A site that confirms nothing therefore costs a staging up to 1.5 s, once in 30 s.
  With a window of 2.25 s the scenario gave 2.02 and 2.04 s, but a link that narrows while the log still carries the start of the transaction gave 2.82 and 3.03 s. With 1.75 s, that case gave 1.96 to 2.51 s in four runs,
  against 1.96 and 2.25 s for the log alone. It is now the scenario `narrow-link-prefetch`. That failed once with 3.06 s, on a machine that stalled for up to 480 ms, and gave 1.87 s on eight quiet cores.
- **"Cancelling a call stops its response."** The transport still repaired every fragment that it had begun: 5.9 MB more in a test, onto a link of 0.85 MB/s. A cancelled bulk response now drops those.
- **Catch-up's limit on a source's CPU.** It held relays to between 1 and 3 MB/s, while each had to send twice the rate of the prefetch. With attachments of 184 KB, three hops then took 1.5 s, and every prefetch
  of random values was abandoned. A prefetch now lifts that limit, and attachments have 48 KiB. The two were not measured apart.
- **A site that is far behind never finished its snapshot,** in 9 of 3,000 simulated seeds. Each skipped block moved the newest range of its spool beyond the sources' last offers, so no source counted as current for long enough
  to replace a lost target. An offer is now judged as of its poll, and skipped blocks form one run.

## What is left

- **Short keys gain nothing.** The window still charges 15 µs for each key that a block includes, so a million addresses cost 16 s of it instead of 26, and its lower limit during a prefetch takes that gain back. They took 5.4 s before that limit. Indexing an attachment when it arrives would remove that.
- **The first confirmation takes three round trips,** about 0.8 s. Pushing the first attachments, with parity, would save about half. That bounds the gain for 7 MB.
- **One-core hosts miss the targets for 100 MB and for addresses.** They need fewer packets for each byte, or a mesh that feeds fewer leaves, not another path.
- **The leader sends each voter a copy, with parity:** about 80 MB/s of its 125. With 18 groups it also serves a fifth of the sites' copies, so a large fleet may get less than 15 MB/s. That was not measured.
