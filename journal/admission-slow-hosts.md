# A window that follows the slowest site

## Problem

On one large machine, 100 MB took 3.8 s. [On 67 one-core hosts](live-path.md#bursts-catch-up-and-publications) it took 61 s, 7 MB took 4.2 s, and 61% of a burst was accepted. [With 10,800 servers](dense-fleet.md) it had not
ended after 116 s. The benchmark did not record the leader's admission, so the cause was a guess: some site always lags.

## Reproduction

**In the model** of `internal/leader/admission`, each host now has one core, of which it needs 0.18 without any log and 0.09 for each rated load. Those figures are from that run's report. Its hypervisor takes 0.4 to 1.6 times
a mean, drawn anew twice a second. The mean is 6% at the median host and 52% at the worst, and 5% of the reports are lost. The first version of that model, with nothing fitted to the result, gave 61 and 62 s, 4.2 s, and 65 and 67%.

    go test ./internal/leader/admission -run HostsThatStall -v -sites 900

**With real processes,** `epilog-bench publish` ran six replicas. One was pinned to a core, and was stopped for 80% of the time while another process spun there. Two others were stopped for 100 to 400 ms, every 2 s on average.
100 MB took 32 s. The benchmark now samples the leader's admission: writes were allowed 8.9 rated loads and staging 1.5, and a site was named in under 1% of the samples.

So there were two causes, and the guess had named only the second.

1. **The least spare CPU paced staging.** A host that waits for its hypervisor shows no idle time, so the pace stayed at its floor of one rated load.
2. **The window only ratcheted down.** It shrank while any site was 100 ms behind, and grew only while all were within 100 ms of their best. At its minimum of 0.4 s, staging was left with its reserve of 0.75 rated loads:
   106 MB / (0.75 × 2.3 MB/s) is 61 s. The burst, which the first rule does not touch, had only this cause.

## Roofline

100 MB is 46 s of the rated load, and 24 MB on a link, which needs 1 s of 200 Mbit/s and 1.5 s with parity. The window's bound of 3 s for each round trip needs 4.4 s. So the CPU of the slowest host is the limit.

| Steal at the worst host | It applies, in rated loads | 100 MB beside the rated load | 7 MB |
|---|---|---|---|
| 6% | 8.4 | 6.2 s | 0.4 s |
| 20% | 6.9 | 7.8 s | 0.5 s |
| 52% | 3.3 | 20 s | 1.3 s |

Upload, evaluation and `--wait` add about 1.5 and 0.5 s. By this model, no pacing meets the target of 15 s with a host that loses half of its core, since every site must have the version within 3 s of the commit.
[Real hosts without reads](#one-core-hosts) did twice as well.

## Options

All are from the model, with 70 sites unless stated, and 52% at the worst host. *W* is the window, *r* the confirmed rate, and *T* the round trip.

| Window | 100 MB | With 900 sites | Verdict |
|---|---|---|---|
| As before | 61, 62 s | 65, 66 s | |
| 1 s + *rT*, with *T* the mean under a light load | 24, 27 s | 47 s | A flood kept a site with three rated loads 1 s behind, where the tests allow 0.5 s. |
| 0.7 s + *rT* | 28, 35 s | 60 s | With a gain of 1, every late confirmation lowers the rate and nothing raises it. Calm hosts took 11 s, and 900 of them 16 s. |
| 0.4 s + *r* (least *T* + 100 ms) | 28 to 46 s | 142 s | It counts the hosts' usual stalls as a queue. |
| 0.4 s + *r* (least *T* + 100 ms + 1, 2 or 3 times the usual stall) | 23 to 42 s | 45 to 53 s | No better than the next, and has one more constant |
| **0.4 s + 1.5 *rT*** | 18 to 31 s, in 12 seeds | 48, 50 s | Chosen |

A fixed window of 3 s was not run. It needs no state at all, but a site with three rated loads would be a second behind during every publication and flood.

## Result

The model's figures are medians of 20 seeds, and of four with 900 sites.

| | Before | After | The worst host needs |
|---|---|---|---|
| Model, 70 sites, 52%: 100 MB | 62 s (56 to 65) | 29 s (18 to 39) | 20 s |
| 7 MB; the burst | 4.2 s; 67% | 1.5 s; 98% | 1.3 s |
| The last site's lag beside 100 MB: median; p99. The steady p99 is 0.69 s. | 0.26; 1.14 s | 0.54; 1.61 s | |
| Model, 900 sites, 52%: 100 MB; 7 MB; the burst | 67 s; 4.2 s; 63% | 49 s; 2.1 s; 93% | The same |
| Model, 70 sites, 20%: 100 MB, and the lag's p99 | 12.0 s; 130 ms | 8.8 s; 350 ms | 7.8 s |
| Model, 900 sites, 20% | 15 s (14 to 28); 130 ms | 10.5 s; 350 ms | 7.8 s |
| Real processes, one run each: 100 MB; 7 MB | 32.3 s; 3.8 s | 8.4 s; 0.92 s | |
| Their one-key p99 beside 100 MB, over the steady one | 1.28 | 1.18 | |

With that replica stopped for 92% of the time, one run took 1.4 s for 7 MB, 2.9 s for random values, 10.5 s for 100 MB, 16 s for the addresses and 17 s for their rollback. No commit took over 2.2 s to reach it.
The run failed at its end, because that replica did not answer `epilog verify` in time.

**Hosts with spare cores are unchanged.** These are medians of three alternating runs of `epilog-bench publish` on a dedicated 32-core machine, with the one-key p99 in ms. The first run of the old build met a busy hypervisor.

| | 7 MB | Random | 100 MB | Addresses | Rollback | Another token beside a flood |
|---|---|---|---|---|---|---|
| Before | 0.83 s; 190 | 1.63 s; 194 | 3.87 s; 177 | 6.29 s; 224 | 4.97 s; 223 | 329 |
| After | 0.80 s; 192 | 1.66 s; 244 | 3.80 s; 171 | 6.00 s; 217 | 4.89 s; 214 | 357 |

One run had a p99 of 433 ms beside random values, and one 543 ms beside the flood, so those two cases ran again, on fewer cores each. Ten runs gave 191 ms (181 to 232) before and 197 (184 to 254) after. Five of the flood gave 592 (419 to 773) and 437 (355 to 503).

**What it costs.**

- The slowest site is now busy throughout, so it has a queue: 140 ms at the median on calm hosts, where the rule of the spare CPU left none.
- With a site that has only a quarter to spare, 7 MB beside the rated load take 8.6 s instead of 4.2. The reserve had let that site fall 1.8 s behind; now it is 0.8 s.
- Among 900 hosts, of which about 14 lose half of their core, one is always in a stall. 100 MB then take 2.5 times what the worst host needs. A leader that has not yet seen a light log there took 70 and 93 s.
- Where some site is always over a second behind, as in the run with 10,800 servers, staging still gets little more than what the rated load leaves of the guaranteed rate. Such a site cannot carry the rated load, but counts until it is 3 s stale.

**What is deleted:** the shrinking by queue delay and the cautious phase after it, both CPU rules of staging and that of expiry, and the reserve. The spare CPU still decides whether a prefetch starts, and paces its announcements.

## What failed

- **The model confirmed too much.** All blocks of one step had the same time, so one mark confirmed a whole burst, and every variant oscillated with 1 s of lag under a flood. Each block now has a time of its own, as in a real log.
- **A flood's own queue passed for a usual stall.** At a site with 1.1 rated loads the log stayed below the old threshold for a light one, 1.25. The window then grew with the lag, to 2.4 s instead of 1.6. Writes must now be below 1.08.
  With that limit for staging too, a new leader of the 900 sites never learned their stalls, and took 107 and 110 s. So the whole log may reach 1.2.
- **Smoothing over one round trip** oscillated, with 0.86 s of lag. Over two it is stable, but a new leader needed 2.0 s for 7 MB of random values instead of 1.7. So confirmations without a queue still count extra.
- **Clamping the state at 3 s** discarded a part of each confirmation. The window of a fast fleet dipped between two marks, and half of another token's writes beside a flood found no room.
- **The first version starved without marks.** A replica of the previous release reports none, so its confirmations take 500 ms longer, which passed for a queue. 7 MB took 29 s in the model, and the reserve was no longer there to hide it.
  That delay is now part of the round trip: 3.2 s at a new leader, and under 2 s afterwards.
- **A backlog passed for a usual stall.** A site with a quarter to spare needs 10 s of a light log to work off a flood or a pause. The next staging then got the full 3 s, and kept that site 2.25 s behind in the model.
  `narrow-link-flood` failed once in that step, with 3.006 s, in a run of a draft of another change; this is the likely cause. Each sample now counts for at most 400 ms, which gives under 1.7 s. It costs 900 sites 3 s of 46.

## Batches wait for no site

A batch within a second of the guaranteed rate used to wait for the window if it compressed to over 1 MiB, held no lock and was ahead of its timeout. A writer then got a fraction of the guaranteed rate while a site lagged, which was a known issue.
Those three exceptions protected a site whose link suits JSON from a batch of random values. No rule can do both: such batches at the guaranteed rate are four times, and with previous values eight times, the log that this link carries.

The guarantees promise the rate however it is batched, and the manual names the link that random values need. The same changes in single writes already left the narrow site behind. So the exceptions are deleted.
**In the model, one batch of 2.2 MB of random values then leaves a site with the link for JSON 2.8 s behind, and 5.9 s if it edits a rule set,** instead of under 2 s. With the link that the manual names it stays within 0.5 s, and with a
guaranteed rate that fits its link within 2 s. The tests now assert those two cases.

## Not done

[Puts of keys that a large rollback restores](../docs/known-issues.md) still wait for its commit. That is no rule of pacing: a staged put cannot be withdrawn, and every reader of the log would have to learn that.

## One-core hosts

**Question:** on real one-core hosts, whose hypervisors stall them, how long do 7 MB, random values, 100 MB, a million addresses and their rollback take with this window, how much of a burst is accepted, and what does it cost small writes?
The model assumes that such a host's cost is linear in the log, and has no relaying. A shared machine has neither the stalls nor the cost of the packets. So both builds run in turn on the 71 hosts of `small-hosts`.

[Four runs](reports/small-hosts-publications.txt) of `epilog-bench publish` took 23 core-hours, with 4M keys, the rated load and no reads. All passed. These hosts were calmer than those of the problem: the hypervisor took 2 to 4% of the median
one, and 18 to 28% of the worst. So in the second pair, a real-time process also took about 45% of three replicas' cores, in slices of 1 to 8 ms and at a share that changed twice a second.
Each cell is one run: the seconds, which for 7 MB are the median of three, and the one-key p99 in ms.

| | Before (97f6aa0b) | After (b54fb148) | Three hosts lose 45%: before | After | Target |
|---|---|---|---|---|---|
| Steady p99 | 232 | 281 | 292 | 308 | |
| 7 MB | 3.33; 359 | 1.09; 304 | 2.57; 358 | 1.46; 904 | 1.8 |
| Random | 3.39; 385 | 2.65; 367 | | | 4 |
| 100 MB | 17.9; 621 | 12.9; 468 | 32.0; 489 | 15.4; 673 | 15 |
| Its staging, in seconds | 13.9 | 10.8 | 30.0 | 10.1 | |
| Addresses | 11.4; 472 | 8.65; 459 | | | 12 |
| Rollback | 12.1; 298 | 7.75; 587 | | | 8 |
| Accepted of 30,000 small changes/s; another token's p99 | All; 663 | All; 306 | 64%; 665 | All; 352 | |
| Steal at the leader's host | 25% | 4% | 25% | 33% | |

- **The three slow hosts reproduce the problem,** with 64% of the burst and a staging limit of 1.6 rated loads. With the new window they cost the staging nothing, and they are the sites that the leader names most often.
- **The first pair overstates the gain a little,** because the leader's host lost a quarter of its time only under the old build. The time outside the staging of 100 MB was 4.0 s there, against 2.1. In the last column but one it was 5.3 s.
- **Small writes pay.** Their p99 beside a publication was 1.1 to 2.9 times the steady one, where 1.3 is the target. The old build had 1.2 to 2.7. No commit took over 0.82 s to reach the last replica.
- **100 MB are staged at 4.3 rated loads,** against 5.9 to 7.4 that the model gives these hosts. Many different sites limit it in turn, and the worst of them is named for only 9% of the time.
- The benchmark's reads, which took 0.07 cores and more in the earlier run, were absent. The hosts of that run, with their 61 s, did not run this build.
