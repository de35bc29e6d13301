# Returning after a short outage

## Problem

A replica that was down for 20 s should be current within 3 s at the median, with a goal of 1.5 s, and 300 together within 6 s. The
[third full run](full-fleet-third-run.md) took 3.6 and 7.0 s. Its server logs give these medians, in seconds:

| Phase | One replica (60 restarts) | 300 together |
|---|---|---|
| Opening the store, mostly the replay of the log since the checkpoint | 0.73 | 0.80 |
| Handshakes, until gossip joins the live log | 0.24 | 1.02 |
| Polls, the transfer of 11 MB, and applying it | 2.53 | 5.14 |
| Total inside the process | 3.58 | 6.90 |

The process start and the benchmark's polling add under 0.1 s. In the logs that we read, the node was ready within 65 ms of catching up, so
the first freshness proof costs nothing. Membership is not on the path, because the roster is in the store.

## Roofline

**One replica is limited by its core.** The figures for the small hosts come from [an earlier profile](catch-up-without-estimates.md#roofline-of-a-receiver)
and from the table above.

| Work | Seconds of the core |
|---|---|
| Replaying about 45 s of log | 0.73 |
| Receiving 11.5 MB at 74 ms per MB, of which the tunnel takes 46 | 0.85 |
| Applying 20 s of log at the rate of the replay | 0.33 |
| The live log and the load generator meanwhile, about a quarter of the core | 0.4 |
| Sum | 2.3 |

So 1.5 s is out of reach on these hosts without fewer bytes or a faster apply. Of the 1.3 s above the sum, only waiting could be removed.

**300 are limited by their sources.** 600 sources with about 3 MB/s to spare need 1.9 s for 3.4 GB, unless receivers serve each other. With the
replay and the join that is 3.7 s.

## What the traces showed

- A piece of 64 blocks was 1.3 MB, more than a response holds. The gap was nine pieces, each fetched in two consecutive requests.
- A block was assumed to have 8 KiB instead of 20, so the first three or four sources to answer got all of the gap. A source that proved
  slow kept 2 MB for seconds, and no neighbor had anything to share until the end.
- Polls began only after gossip had joined, and then needed a handshake. The wait for a timely live block followed.
- At 5% loss every response needed a repair, which is one more round trip.
- Lost handshake packets caused no visible wait: each flight is sent three times.

## What each change gained

Other work kept the machine's load average at 20 to 240, which hid these differences between real processes. So `TestShortOutage` in
[the experiment](experiments/short-outage.patch) runs real gossip, catch-up, stores and transport in virtual time: 5% loss, 12 near and 24 distant replicas,
3.2 MB/s for a source, 1 ms to apply a block, and no cost for packets. The clock starts after the replay. Rows are cumulative, and each has the medians of three runs.

| Change | One replica, s | Twelve together, s |
|---|---|---|
| None | 1.72, 1.74, 1.63 | 5.52, 5.25, 5.54 |
| Pieces of 8 blocks for a short gap; 20 KiB assumed until 64 blocks have arrived | 1.27, 1.26, 1.33 | 4.63, 4.67, 4.85 |
| A new source is asked for 256 KiB instead of 1 MiB | 1.25, 1.40, 1.38 | 3.44, 3.46, 3.54 |
| Polls from the start | 1.33, 1.29, 1.44 | 3.17, 3.17, 3.21 |
| Parity in the last round trip of a bulk queue | 1.05, 1.14, 1.17 | 2.86, 2.94, 2.86 |
| With the three corrections below | 1.29, 1.08, 1.06 | 2.99, 2.98, 2.84 |

| Tried once or twice, without a gain | |
|---|---|
| 17 distant sources instead of 10 | Twelve: 4.98 s against 4.95, and 3.73 against 3.52 |
| A source sends its responses strictly in order | 3.93 against 3.92 |
| Distant sources take the end of the gap | One replica: 1.49 against 1.45 |
| Gossip keeps its short jump timeout for the first 2 s | It joined after 0.75 s either way: that is round trips |

Fetching during the replay was not built. With one replica the core is busy from 0.3 s after the replay until the end, so at most that would be gained.

## Real processes

`epilog-bench local` with 36 replicas and 200,000 keys. A restarted replica was pinned to one core, and a patch made it spend 45 ms for each MB on its
interface. Sources derived their spare CPU from the same model. Builds alternated; every run passed the history checker.

| Median; last, s | One replica, before | After | Twelve, before | After |
|---|---|---|---|---|
| Pair 1 | 2.03; 2.38 | 1.83; 2.18 | 4.26; 5.83 | 4.00; 5.04 |
| Pair 2 | 1.91; 2.25 | 1.99; 2.51 | 5.01; 5.86 | 4.25; 7.38 |
| Pair 3 | 2.42; 2.89 | 2.18; 2.95 | 5.41; 6.28 | 3.78; 4.91 |
| Four rounds, both builds at once on a full machine | | | 6.20; 8.48 | 5.85; **two not within 9** |
| Four rounds on a quiet machine, with all corrections | | | 4.71; 6.23 | 3.18; 4.96 |

A single replica gains far less here than in virtual time, because its core is the limit. The other replicas' p99 while twelve returned was 174-185 ms before,
and 175, 275 and 302 ms after in the three pairs. In the two high runs the emulator delivered about 100,000 packets late, against at most 38,000 in the others.
On the quiet machine it was 174 ms before and 174 ms after. Nothing here was measured on one-core hosts.

## Three corrections

- **A slow neighbor held the last pieces.** In the run on a full machine, one receiver served four others at about 15 KB/s each. We did not find why; a low
  estimate of its uplink would explain it. A source was replaced only if one of its own tier had been eight times as fast, and small pieces measure low rates.
  Once everything is requested, any current source that was twice as fast now suffices. In two more runs, the last of 48 took 6.8 and 5.0 s.
- **Short pieces underused a narrow link,** which carries one transfer at a time. `TestCatchUpEndsOnLinkWithQuarterToSpare` failed 8 of 90 runs, against 0 of 60 with
  long pieces. A download that has yielded to the live log now uses long ones: 0 of 120.
- **A receiver keeps 0.2 of a core idle instead of 0.25 before it serves.** Behind a 200 Mbit/s link into the region, the changes above took the flow model's snapshot from
  111 to 103 s, but always serving from 91 to 82 s. That broke the test's limit of 1.25 for their ratio. The lower reserve gives 94 s. Over four seeds the ratio was
  1.16-1.22 before, 1.15-1.27 without this correction, and is 1.09-1.19.

## On real hosts: no gain, so it was removed

Both builds ran [a short scenario](reports/short-outage.yaml) on the same 67 one-core replicas with 4M keys, one run each, the new one first. Both passed. Their worst 10 s had a p99 of 428 and 417 ms.

| Seconds until current: mean; median; last | [With the changes, dd5a1d5](reports/short-outage-dd5a1d5.txt) | [Without, 08c27fa](reports/short-outage-08c27fa.txt) |
|---|---|---|
| One replica, seven times | 3.3; 2.7; 4.8 | 3.1; 3.0; 3.6 |
| 22 together | 5.6; 5.3; 8.2 | 5.7; 5.9; 7.1 |
| 22 emptied | 73; 74; 100 | 70; 69; 82 |
| The other replicas' p99 meanwhile, ms | 252 | 227 |

With all but the last two changes, one of 301 replicas needed 3.6 s at the median of 40 restarts, as in the full run without them. A profile of those restarts shows why: the guest was busy for 2.6 of the 3.7 s,
and the hypervisor took more. Epilog used 1.7 s and the tunnel 0.7. The model in virtual time has no cost for packets, so it rewarded the removal of waits that a real core spends working.

Two medians improved, no mean did by more than 0.1 s, and every last replica was later, one of them on a host that lost 14% of its core. That does not pay for five more rules. Commit 9801da2 has them all, and the commit that added this section removes them.

## Failed reads in the benchmark

The full run counted 85,632 failed reads, and a small-hosts run 4,992. All fall in a window in which that node was killed: one to five batches of 64, usually two.
The 610 nodes that were never stopped had none, and neither had the windows in which 300 returned. The benchmark stops a node's read load when its watch ends, so it counts
the batch in flight and those that fall due while the process exits. That is not a fault of the server.

## Not solved: a restart on a link with a quarter to spare

[Such a restart](catch-up-without-estimates.md#a-narrow-link) took 76 to over 200 s, but a partition only 45. The cause is **gossip's initial loss estimate**. A new process
asks for parity for 5% loss. On a link without loss, that parity takes most of the spare quarter, so the link stays congested, and gossip does not update its estimate
during congestion. `TestNarrow` in the experiment reproduces it; its floor is 33 s.

| Variant | Seconds until current |
|---|---|
| Before this entry's changes | 143, 164, 165, and five not within 200 |
| After them | 73, 92, and four not within 200 |
| An initial estimate of 0 | 45, 47, 47, 48, 54, 74 |
| The initial estimate falls to 0 if congestion comes before the first sample | 45-55 in eight runs |
| Congestion may lower the estimate, but not raise it | 58, 69, 97, 98, 108, 113, 161, 198, and four not within 200 |
| The same, only by samples under half of it | 59, 60, 67, 91, 96, 99, 99, 101, 106, 198, and two not within 200 |

The last two rows need no special case, but the estimate falls too slowly, and they do not cure it. Neither of the other fixes was kept. The first leaves a quiet fleet without parity until 200 shards have arrived. The second is a special case, and would also remove the parity of
receivers whose full core looks like congestion, as in a mass rejoin. Both need a run on small hosts.
