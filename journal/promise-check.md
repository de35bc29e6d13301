# Checking the promises after the rewrite

The store, the overlay, catch-up, admission, voter recovery and the leader's queues were all rewritten for the second release. A model that
had written none of them then checked the [guarantees](../docs/guarantees.md). [Tests of the guarantees](../docs/design/guarantee-tests.md)
lists the promises and the checks of each. The machine had 32 cores and was shared with other work.

## Results

No run gave a wrong answer. Each scenario had seed 1 unless the table says otherwise.

| Commit | Run | Load average | Result |
|---|---|---|---|
| f263683 | All 45 scenarios | 50 to 260 | All passed. The four clock scenarios were first started outside the repository, and skipped. |
| f263683 | Simulator, seeds 1 to 1,000 | | All passed |
| f263683, with timings printed | `backlog` | 125 | Passed |
| Rule sets back at 1 s | `backlog` | 200 to 260 | **Failed `availability`, and writes stopped for up to 3.84 s** |
| The same | `backlog`, twice | 110 | Passed |
| The same, and the window below | `backlog` | 150 | **Failed `availability`, and writes stopped for 3.45 s** |
| The same | `backlog` twice, `overload`, `kill-three-voters` | 110 to 165 | Passed |
| **d9c2763** | The 17 scenarios of `--sample` | 40 to 70 | All passed |
| **d9c2763** | The other 27, without `island` | 80 to 205 | All passed |
| **d9c2763** | `overload`, seeds 2 to 4 | About 150 | Passed |
| **d9c2763** | Simulator, seeds 1,001 to 2,000 | | All passed |

At d9c2763 the longest stop of `backlog` while a majority was up was 0.47 s, and its 80 MB transaction took 5.5 s.

Both failures were on a starved host. In the first, the 80 MB took 74 s. In the second, timers fired up to 379 ms late, and the median
local read took up to 86 ms. At least two of its four `availability` violations concern rule sets, with their stricter timeout. The window may have
lengthened its stop, since the workload shares a token with the feed; one run cannot tell. **`backlog` still needs its eight cores.**

A first experiment confined the nodes, and then the clients and the emulated network too, to one or two cores at a load average of 250. It
failed `availability` and `freshness`, and said nothing about recovery, because the host stayed starved afterwards.

`overload` had earlier failed on one `outcome_unknown`. That run was not kept, and six runs here did not repeat it, so its cause is not
known. One of them took 1.3 s to deliver an acknowledgement, so a stall of the host can still cause it. In five of the six, no write of the
workload or the overload committed for 1.2 s or more at some point; we did not find out why.

## Why `backlog` first failed

At e495a6c, 6,459 of 14,903 writes succeeded in one healthy period. We took that for the aftermath of the 80 MB transaction. The
history shows that it was the 5 s after two paused voters resumed, and that the host was starved: the median local read took 10 to
20 ms instead of 1 to 4. In one second no write succeeded, 500 were refused, and 2,533 had an unknown outcome. Full speed returned
with the host's, so the system was not stuck.

It still showed a defect. A node that finds the leader slow forwards 64 KiB/s, which is 340 small writes a second, and each of
the eight nodes was offered 375. So a leader that was short of CPU kept getting most of the load, and answered all of it too late.

A test in virtual time reproduces that. Its leader serves 3,000 writes/s from eight nodes in order, each with a timeout of 1 s, and is slow
for 13 s. All rows but the first simulate one node with an eighth of that leader, multiplied by eight. Figures are commits and unknown outcomes per second, and the last column is the time
until full speed after a leader of 500 writes/s becomes one of 4,000.

| Design | Leader of 500/s | 1,000/s | 1,500/s | Recovery |
|---|---|---|---|---|
| Limit in bytes only | 0, 1,889 | 0, 1,882 | 0, 1,889 | Over 7 s |
| Also 50 ms of refusals for each timeout | 0, 1,061 | 128, 959 | 744, 658 | 4 s |
| A window after a timeout; a late commit adds nothing | 274, 66 | 814, 72 | 1,288, 164 | Under 1 s |
| The same; a late commit adds 0.1 | 212, 112 | 744, 163 | 1,192, 301 | Under 1 s |
| **The same; a late commit adds 0.25** | 234, 118 | 608, 280 | 1,028, 454 | Under 1 s |

Refusing for a fixed time oscillates, because nothing limits the writes until the next timeout. A window that late commits do not enlarge is best
here, but it never reopens if every write takes 600 ms for a reason other than load. With 0.1 that takes 18 s, and with 0.25 it takes 9.
Counting each call as 1 KiB was not built: it would refuse most writes at a latency at which all of them now succeed. The window exists only after
a write has failed.

Real processes show a smaller and noisier gain. Under the load of `backlog`, `taskset` confined all eight nodes to two cores, and later to one. Both builds
ran at once on different cores, which other work used too. Each cell gives the commits and the unknown outcomes among about 33,000 writes in 11 s.

| Pair | Two cores, without the window | With it | One core, without | With it |
|---|---|---|---|---|
| 1 | 66, 21,062 | 8,444, 6,875 | 0, 17,012 | 1,912, 4,199 |
| 2 | **29,860, 730** | 14,280, 5,887 | 1,281, 13,829 | 3,684, 4,453 |
| 3 | 514, 22,114 | 9,354, 4,635 | 30, 18,959 | 1,122, 5,734 |
| 4 | 11,404, 13,532 | 13,154, 5,820 | 934, 16,952 | 2,389, 3,983 |
| 5 | 12,962, 12,031 | 17,202, 6,319 | **518**, 19,858 | 407, 6,563 |

Both builds were back at full speed within about 2 s of getting their cores back. The window overshoots every few seconds, as in virtual time. In pair 2 the
build without it nearly kept up, so near the capacity that overshoot may cost more than it gains.

It has another cost. After a stall, a window starts at 16 and doubles in each round trip. In two pairs of `backlog` runs, the first whole second
after the majority returned had 2,265 and 1,991 commits with the window, and 2,664 and 2,523 without. The next second had 3,000 in all four.

**Not solved.** The window is per node and token. Hundreds of nodes that each have under 16 writes in flight can still overload a leader's CPU, up to
its limit of 16,384 uncommitted writes. A token's rare writes share the window with its feed.

## Changes to tests

| Change | As strict? |
|---|---|
| Rule sets got a timeout of 3 s instead of 1 s | **No.** Only `overload` needs it: there the median commit took 2.1 s. In every other scenario, staging could become three times slower unnoticed, and fewer staged transactions lost their client. They have 1 s again, and `overload` keeps 3 s. |
| `bare-majority-of-peers` blocks parents first, instead of all parents | Weaker in form, but unavoidable. Each of 19 replicas now relays to every other, so no bare majority excludes all parents. The scenario still blocks 11 of 23 peers, all voters among them, with the same bound. The simulator's twin added a bound on staleness, and a region of 110. |
| Snapshot scenarios keep a node down for 11 s instead of 6 | Yes. Gossip keeps 10 s, so a shorter outage needed no snapshot. |
| The benchmark's `entry-kill` draws from a third of a region | A different fault, so its figures do not compare with earlier ones. The overlay's simulator still kills all entries. |

Nothing else in the scenarios or the checker changed between e495a6c and f263683.

`TestIncompressibleBurstDoesNotCollapseSlowHosts` passes with its own seed. Of seeds 1 to 48, two exceeded its 3 s, with 3.005 and 3.054 s. That
simulator has no admission control, and its burst is above the rate that a leader always accepts. It was left as it is.
