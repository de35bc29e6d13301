# Followers that get cheaper when CPU is short

## Problem

A full follower took 0.043 to 0.054 cores at the rated load; the requirement is 0.03 and [the limit](follower-cpu.md) 0.011. On real hosts with eight cores and four sites of 12 servers, which kept
a quarter to a third of their cores, 91% of the commits were later than 3 s. The upstreams were 6 s behind at the median, and their scoped followers a further 7 s. A follower still took 0.045 cores there: being behind made nothing cheaper.

**The changes below make a starved site degrade gently. They do not reach 0.03 cores on an idle host.**

## Where the time goes

Shares of `perf` profiles over about 30 s at 50 blocks a second, each with one HTTP watch of progress. `perf` made a follower a third dearer, mostly in context switches, so it overstates the scheduler's row.

| Part | Full: before | After | Scoped: before | After |
|---|---|---|---|---|
| The scheduler and the monitor thread | 24% | 18% | 36% | 31% |
| Decompress and decode a block | 11% | 11% | 4% | 2% |
| Signature and hash | 10% | 11% | none | none |
| Read the stream | 7% | 7% | 12% | 16% |
| Compress the block for the log | none | none | 8% | 9% |
| Append, index and sort | 13% | 13% | 3% | 3% |
| The watch | 7% | 7% | 11% | 14% |
| The polling goroutine | 3% | 3% | 5% | 6% |
| Scrubbing | 2% | under 2% | 4% | under 2% |
| Checkpoints | 9% | 15% | 1% | under 2% |

The windows held different parts of a checkpoint, and "after" precedes 162fd8fb. An upstream of 14 followers spent 39% on their streams: 13% in TLS and writes, 10% in the scoped streams' zstd, 6% in deriving
each scope before each frame, and 5% in reading and hashing blocks that it had just applied.

Main had not become dearer. Side by side for 60 s, 40c47cac took 0.0561 cores as a full follower and 0.0257 as a scoped one, and two copies of 2592fb64 took 0.0558 and 0.0553, and 0.0253 and 0.0248.

## A starved site

One upstream, six full and five scoped followers ran on two cores with `GOMAXPROCS=2`. A real-time process took 84% of each core in slices of 1 to 8 ms, for 50 s. The leader had then lengthened its blocks to 27 a second,
which is why a third of the cores was too mild to show anything. Times are from a healthy replica serving a commit until the last server of a kind does, in ms. Each row adds to the one above, and is one run on a crowded machine.

| Build | Upstream: p50; p99 | Full followers | Scoped followers | Later than 1 s at a scoped one |
|---|---|---|---|---|
| 2592fb64 | 171; 1,117 | 505; 1,544 | 533; 2,289 | 35% |
| A follower applies what it has received as one batch (7aa4dba9) | 358; 1,874 | 631; 2,057 | 916; 2,791 | 44% |
| The upstream paces its frames, and shares more (5bf24445) | 66; 790 | 333; 1,852 | 192; 1,211 | 2% |
| The same again | 59; 690 | 263; 1,269 | 180; 949 | 1% |
| Sorting and scrubbing on ordinary threads (a3096802) | 54; 467 | 224; 734 | 192; 649 | 0 |

The first run of the paced build overlapped with tests on those cores, and the second with a profile.

**Batches at the follower alone did nothing here, against my expectation.** The kernel serves a process that needs little before one that needs much. So the followers get each frame promptly, at its full cost, and the
upstream gets what is left. Only the upstream can make all of them cheaper, by sending fewer frames.

It needs a signal for that. These were weighed, and only the last was built.

| Signal | Verdict |
|---|---|
| The host's idle time | A batch job fills a host on which the servers still get all they need |
| The upstream's lag | It also lags behind a slow link, and would act only once the harm is done |
| The time from a block to its stream's write | Too short a sample, and a follower's narrow link distorts it |
| How late a timer wakes the process | It covers run queues, quotas and hypervisors, and needs no file of the kernel. The added latency stays proportional to what each wake-up already costs |

The cost is up to 160 ms at followers, while an upstream of 11 wakes over 17 ms late on average and for about 2 s more. Pacing starts at 7 ms, and with one follower at 43.

**Threads of low priority stalled the log.** Such a thread holds one of Go's processors while it waits for a core, at a tenth of the weight. Sorting woke one ten times a second, and with a checkpoint on the other of two processors nothing else could run.
That mechanism is inferred from the last row, not traced. [The priority](background-priority.md) now applies only to long work: repairs, and the sorting of a burst or a large transaction.

Scoped streams that were over 8 blocks behind each decoded the log by themselves, which made a lagging upstream several times dearer. They now share 256 blocks.

### With copied checkpoints

22445e26 also lets followers copy their upstream's checkpoints, and has other work of that hour. It alternated with 2592fb64 in the same set-up. The first of its runs overlapped with tests.

| Build | Cores taken | Upstream: p50; p99 | Full followers | Scoped followers | Later than 1 s; 3 s, at the worst kind |
|---|---|---|---|---|---|
| 22445e26 | 84% | 12; 688 | 44; 950 | 37; 813 | Under 0.5%; 0 |
| 2592fb64 | 84% | 67; 2,221 | 404; 2,983 | 117; 3,115 | 18%; 3% |
| 22445e26 | 84% | 16; 339 | 71; 1,019 | 55; 507 | 1%; 0 |
| 2592fb64 | 84% | 39; 347 | 152; 767 | 70; 750 | 0; 0 |
| 2592fb64, earlier | 72% | 5; 31 | 18; 114 | 15; 50 | 0; 0 |
| 22445e26 | 67% | 4; 18 | 13; 41 | 11; 30 | 0; 0 |

So the old build's runs differ widely, and one had a lower p99 at full followers than the new build. At 25 to 32 blocks a second, this set-up does not reproduce the real hosts' failure with a third of the cores. Only they can confirm the fix.

### The least CPU that keeps 3 s

Full followers of one upstream ran side by side for 130 s at 48 blocks a second, each under its own quota with a period of 100 ms, and with its data on a disk. Cells are the longest lag behind the upstream, in seconds.

| Cores | 0.015 | 0.02 | 0.025 | 0.03 | 0.04 |
|---|---|---|---|---|---|
| 2592fb64, in two runs | | Over 30 | | 3.2; 1.6 | 0.9; 0.9 |
| a371711f: the changes of this entry | Over 30 | Over 30 | | 1.8 | 1.2 |
| 22445e26: also copied checkpoints | Over 3 for 91% of the blocks | **2.0** | 1.4 | 1.2 | |

## The cost on an idle host

Variants ran side by side as followers of one upstream, each from its own executable. Two copies of one program differed by up to 2%.

| Change | Its own gain | Decision |
|---|---|---|
| Batches, a tick within the stream's goroutine, aligned timers, one disk report for each poll, no decompression of a block just compressed, ordinary threads, and a slower scrub of small stores | Full 4 to 5%, scoped 10%; measured only together | Kept |
| Sorting every 1,024 operations instead of every 100 ms; huge pages for prepared extents; values joined in their extent | Full 3% together. Similar variants of the first two gave 2% and 3% alone | Kept |
| An upstream takes blocks from memory, caches each scope, and sends its status with a block | With the rows above, 12% of an upstream of 11 | Kept |
| Huge pages for Go's heap too | 4% | Rejected again: 10 to 18 MiB more, outside the runtime's accounts |
| `GOMAXPROCS=1` | Full 4%, scoped 10% | Rejected: one page fault or one thread of low priority would stall everything |
| The monitor thread at 10 ms, by `GODEBUG=schedtrace` | 4% and 5% | Only a bound. Go wakes that thread for any system call, and the log's write may block, so it must be one |

A pass of the scrubber over 100 MB now takes five minutes instead of 100 s. A scan may sort about 800 keys itself instead of 300.

`epilog-bench dense --hosts 1 --keys 400000 --read-every 0 --scenario fault-free:62s` ran with `GOMAXPROCS=2` on 16 cores of a dedicated AMD EPYC machine, with a second fleet on the other 16, and a warm-up of 3 s. The builds alternated, and neither copies checkpoints.

| Cores, each run | b8f61bb0 | ac4c0873 |
|---|---|---|
| A full follower | 0.064, 0.048, 0.048 | 0.046, 0.046, 0.047 |
| A scoped one | 0.033, 0.031, 0.031 | 0.029, 0.030, 0.030 |
| An upstream of 11 | 0.172, 0.155, 0.152 | 0.133, 0.134, 0.134 |
| p99 behind the upstream, ms | 3.8, 2.7, 2.7 | 2.4, 2.7, 2.7 |

The first run was the machine's first. The second fleet was meant to be starved, but neither build was late in it, and I did not establish that its processes were on the stolen cores.

## What stands in the way

A scoped follower checks no signature and applies a fortieth of the changes, yet takes 0.030 cores on that machine, two thirds of a full one. So being woken 50 times a second with cold caches, with a watch and polls, costs
the whole requirement by itself. At nine frames a second, the starved site's scoped followers took 0.009 cores. Only fewer wake-ups help, and on an idle host those would put a follower 20 ms or more behind its upstream, where the target is 10.

With `GOMAXPROCS=4`, a process has [no timer slack](replica-wake-ups.md). A full follower then took 0.067 cores instead of 0.055, and a scoped one 0.032 instead of 0.025. That is the default on a host with over two cores.
Slack there would delay the start of idle threads, and its effect on parallel reads is not measured.

Not tried: one zstd stream for all followers of a scope, which would save an upstream about 7%, and a faster Ed25519 library.
