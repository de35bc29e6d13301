# A prefetch at each site's own pace

## Problem

At 900 sites, 100 MB [were staged at 0.9 MB/s](dense-fleet.md#the-second-run), and had not ended after 102 s. The hypervisor took up to 72% of a host for tens of seconds, and then of another.
[The window](admission-slow-hosts.md) bounds each site's backlog, so the log moves at the pace of whichever site is slowest at the moment. The stalls of all sites add up.

## Reproduction

**The model** had a constant worst host, and gave 49 s. Its heavy steal now moves: on average 14 of 900 hosts lose 50 to 72%, each for 10 to 40 s, as in that run. The log then takes 98, 105 and 102 s in three seeds,
and the last site is 2 s behind at the median. With 66% instead of 72 it takes 59 to 87 s.

    go test ./internal/leader/admission -run AddUpTheStalls -v -sites 900

**Real processes** ran `epilog-bench publish --cases 100mb` with eight replicas in the most distant region. Each had a CPU quota of half a core, in periods of 20 ms. Two at a time lost a share of it for 12 s, in turn.
Both builds had two patches: a replica took its spare CPU from that quota, and spent 25 µs on each packet, since a small host's packets cost more than those of loopback. Threads of low priority were taken out of the quota,
because they would get an equal share of it, whereas on a real core they yield.

## The limit

A site cannot give its work to another. So the limit is the time that the slowest site needs if it waits for nobody: the rest of its stall, and then its work. In the model that is 30 to 57 s at 900 sites.
By the cost model, 100 MB are 46 s of the rated load, of which the transport is 37 and applying 9. A profile of the real processes without the added cost of packets gave about half each.

## Options

| Option | Verdict |
|---|---|
| A larger window | Not built. It may hold 3 s, and a stall lasts ten times as long. So the rate stays that of the slowest site of each moment. |
| Do not wait for the few slowest sites | Not built. They would break the 3 s promise, for small writes too. |
| [The prefetch](bodies.md) with its announcements paused while any site has a queue | 46 s against the log's 48, in the model with 70 sites |
| **The prefetch without that pause, and each site paces itself** | 27 s in the same seed, where the slowest site needs 24. Chosen. |
| Also index an attachment when it arrives | Not built; see [below](#what-stands-in-the-way) |

What changed, in [the design](../docs/design/prefetch.md):

- **The leader** announces at five rated loads whatever the sites' lag and spare CPU, and up to 64 MiB ahead instead of 16. Without ample CPU, it starts a prefetch only once the log has proved slower than that, so calm hosts keep the log.
  The log overtakes only what is slower than the guaranteed rate, and that no longer ends the prefetch.
- **A site** that is short of CPU bounds its requests by the delay of its own blocks. In a model of one such host, blocks waited up to 5 s without that rule, and under 350 ms with it.
- **The reports** were sent up to 67 times a second while a prefetch was open, and a parent has 16 children. They are now sent for every eighth attachment, and ten times a second.
- **A position can fall,** and outlasts its report by 3 s. The other sites may now be a whole publication ahead. A site that missed a few reports would otherwise have had to fetch all that inside its log.

## Result

Times are those of the whole command, except in the model. Lags are the one-key p50 and p99 at the last replica, in ms.

| | The log | The prefetch | The slowest site needs |
|---|---|---|---|
| Model, 900 sites, three seeds | 98, 105, 102 s | 42, 37, 41 s | 37, 30, 57 s |
| The last site's median lag | 1.96, 1.92, 2.58 s | 1.25, 1.78, 1.69 s | |
| Model, 70 sites of which three stall | 48, 56, 50 s | 27, 34, 32 s | 24, 31, 28 s |
| Real processes that lose 85%, three runs each | 59.2, 51.5, 70.0 s | 35.8, 34.0, 35.8 s | |
| Their p50; p99 | 622, 577, 738; 1,966, 1,153, 2,139 | 735, 593, 741; 2,258, 1,973, 1,929 | |
| The same with 40c47cac at four of the eight replicas, one run | | 28.4 s; 688, 1,776 | |
| The same at 80%, one run each | 26.4 s; 448, 904 | 29.2 s; 421, 1,492 | |
| 14 replicas at a quarter of a core without the added cost of packets, 76%, one run each | 23.3 s; 377, 985 | 23.4 s; 421, 1,342 | |
| 67 one-core hosts with reads, three of which lose 66% in turn, one run each | 18.5 s | 14.8 s | |
| The same hosts with the final code, and other changes | | 14.1 s | |
| In the first pair: the staging; the share of it in which a site had a queue | 17.0 s; 88% | 13.0 s; 38% | |
| Its p99 over 72 s: the last replica; the tenth-last | 761; 283 | 643; 204 | |
| Bytes that a replica received for each byte of log | 1.45 | 1.35 | |

The model's sites depend on no parent, and its log overtakes nothing. In its third seed, the site that needs 57 s finished sooner because it had stopped counting.
The rows for 80 and 76%, and the first run on real hosts, ran drafts: no higher minimum rate at a busy host's sources, and a start after three round trips instead of six.

**Hosts with ample CPU are unchanged.** Three alternating runs on a dedicated machine, in seconds. The first run of the old build was slower throughout, and during the last of the new one the hypervisor took a quarter of the machine.

| | 7 MB | Random | 100 MB | Addresses | Rollback | Accepted of a burst |
|---|---|---|---|---|---|---|
| Before | 0.99, 0.78, 0.80 | 1.84, 1.60, 1.67 | 5.73, 3.91, 3.97 | 11.7, 6.29, 6.34 | 5.74, 5.68, 5.88 | All |
| After | 0.80, 0.77, 0.93 | 1.58, 1.57, 2.12 | 3.96, 3.88, 5.63 | 6.73, 6.27, 9.08 | 6.31, 5.78, 8.13 | All |

The scenarios `narrow-link-prefetch`, `narrow-link-staging`, `narrow-link-flood`, `publication-site` and `publication-leader` passed unchanged, and again in a build that was patched to take every host for busy and to prefetch at once.
`publication-followers` passed in that build, and `lossy-narrow-link-staging`, `publication-relays`, `backlog` and `floor` in the plain one.

**It is slower where every site is saturated at once.** With 33 replicas on five cores, which the emulated network shared, the log took 28.4 s in one run, and the prefetch 41.6 and 38.0 s. Their stagings took 22.3, 27.2 and 27.1 s.
All sites' blocks were 100 to 300 ms late, so their windows stayed small. The log then overtook most attachments, and kept the blocks late, while the sites fetched attachments that it was about to skip.
The steady p99 of those runs was 205, 401 and 339 ms, so the machine or other changes between the builds explain a part. Pausing the log now and then while it overtakes might end that state. [A later entry](prefetch-saturated.md) tries that.

**What it costs.** A node holds up to 48 MiB more. Where stalled sites still apply two rated loads, and packets are cheap, it gains nothing, and the slowest site's p99 is about half a second higher.
A site that stays uncounted for over 3 s is left further behind than the slow log would have left it.

## What failed

- **The first reproduction measured a checkpoint.** That of the previous version took 38% of the replicas' CPU, and under a quota its low priority has no effect.
- **A request could wait for 10 s.** Its source counted as responsive while it delivered other attachments, so one attachment held every site's position for 3 s after a relay had changed. Only a response to an earlier request now renews the timeout.
- **A busy host that started at 256 KiB and tripled that in each round trip** delayed its blocks by 700 ms in the model of one host. It starts at half of that, and doubles.
- **A target delay of 150 ms instead of 80** failed that model's limit with 400 ms. Together with the higher minimum rate it gave 36.3 s against 38.4 in one run each, which is within the noise.
- **Judging the log after three round trips** sent calm hosts into a prefetch, since the window was still growing. That staging took about 9.5 s instead of 7.6.

## What stands in the way

1. **The longest stall.** Every counted site must have the version within 3 s of the commit. A host that keeps only what the rated load needs does nothing else until its stall ends.
2. **Inclusion still waits for all sites together.** Decompressing, hashing and indexing 100 MB took about 0.33 core-seconds on this machine. With the real processes, every site held all attachments 5 to 7 s before the staging ended,
   and bursts of inclusions caused most of the stalled sites' lag. Moving that work to the arrival needs a staging that the store builds outside the order of the log, and a second position in the reports.

Two [known issues](../docs/known-issues.md) of stagings remain. A new leader still sends a transaction again. And a site that pauses for 4 s still falls behind: the leader would have to wait until it has recovered, which
takes as long as its spare link needs for the pause. That was not built, because among 900 sites such waits would add up again.
