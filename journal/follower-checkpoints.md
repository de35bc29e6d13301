# What a follower spends on checkpoints

## Problem

A full follower took 0.043 to 0.054 cores at the rated load, against a requirement of 0.03. [Its checkpoint](follower-cpu.md) was the largest single part: 0.46 s of CPU each 50 to 60 s with
400,000 keys. Every follower of a site computes the bytes that its upstream computes at the same time.

The limit for a node that must end with the new files is to hash and write them. That is 12 MB a minute with 400,000 keys, or about 30 ms. With 4M keys it is 46 MB after half an hour.

| Part of a checkpoint | Before: a follower, 400,000 keys, paced | Before: `BenchmarkLayout`, 4M keys | After: a replica, 400,000 keys, paced | After: a follower that copies |
|---|---|---|---|---|
| CPU of one checkpoint, on a shared machine whose load varied | 460 ms | 690 ms | Not separated from the next one | 50 ms |
| Encode keys and values | 45% | 43% | 55% | |
| List the changed keys, and read them from the delta | 26% | 21% | 19% | |
| Look them up in the base | 11% | 8% | 11% | |
| Merge older patches, compact, and copy request records | 9% | 16% | 6% | |
| Receive, with TLS | | | | 21% |
| Hash | 2% | 4% | 2% | 20% |
| Write, mostly fresh pages of the page cache | 4% | 6% | 5% | 43% |

## Making it cheaper for every node

| Change | Its own gain | Decision |
|---|---|---|
| A patch reads the delta by its cursors, not by its hash table, and takes the base's record from the lookup that it has just made. The base's filters, buckets and records are loaded a few keys ahead | `BenchmarkLayout` with 400,000 keys, side by side: 1.85, 1.75 and 2.32 µs for each change, against 2.22, 2.10 and 2.37. The manifests were equal, also after 30 checkpoints of 4M keys | Kept |
| A path-compressed trie for the tokens, with one comparison of 32 bytes, in plain Go | Encoding of reference values, JSON and Go source: 5.9, 7.4 and 11.8 ns a byte, against 5.2, 6.1 and 7.9 | Rejected |
| The same without bounds checks, and with the loop in registers | 4.2, 6.0 and 8.4 ns, against 5.0, 6.1 and 7.9 | Rejected: it gains only on the benchmark's data |
| The old trie, and a test of 8 bytes that rules out most copies at once | 5.0, 6.0 and 7.9 ns, against 5.2, 6.2 and 8.3 | Rejected: 2% of a checkpoint |
| Keep the encoded key of a merged record | At most 3%, by the profile | Not built |

**Wrong guess: that the encoder waits for one load per byte.** Over half of the tokens in use have one or two bytes, in all three kinds of data but Go source, where 45% do. Each token costs 30 to 40 ns whatever
the structure, which suggests the mispredicted branch at its end. The parse is part of the format, so no other one may be used. The encoder is what stands in the way: over half of what remains.

The three prototypes of the encoder were not committed. `TestChunksOfKeysAreKnown` has the digest that 40c47cac computes for the model's logs.

## Copying it

A follower on its upstream's LAN now asks for the chunks that the certified checkpoint adds to its base. [The design](../docs/design/followers.md#copied-checkpoints) has the rules. These were the choices:

| Question | Options | Choice |
|---|---|---|
| Which followers | Any within 2 ms, as for snapshots; or only those that also share a subnet with the upstream | Both facts. A link between two zones can take 1 ms and be metered. A routed LAN therefore gains nothing |
| Through the installer of snapshots | It exists, but builds a new generation, replays the log and ends the reach into older indexes | No. A copy commits as a computed checkpoint does |
| The check of the follower's own state | A copy corrects a wrong state as the mismatch did, and sooner, but reports nothing | One checkpoint in ten is computed. That costs 0.0007 cores, and delays the report by up to nine checkpoints |
| 40 followers at one instant | All at once would fill a LAN of 1 Gbit/s for seconds, and all would end late | Four at a time, and 64 MiB/s in all. The others ask again each second. The runs below gave both ends a low priority. That was removed, because on a saturated host two such threads can hold both of the runtime's processors |
| Values that do not compress | Encoding them is abandoned early, so a copy saves little and sends much | The upstream refuses chunks that are larger than the uncompressed changes |

On a dedicated 32-core machine, 5c8202c9 and both kept changes ran side by side, three times. Each fleet had eight cores, and the cores rotated.

    GOMAXPROCS=2 epilog-bench dense --hosts 1 --keys 400000 --read-every 0 --startup-time 12s --warm-up-time 25s --scenario fault-free:62s

The usual warm-up of 10 s ends the window just before the copy, which would have hidden its cost.

| Median cores, each run | Keys | Before | After |
|---|---|---|---|
| A full follower | 400,000 | 0.064, 0.048, 0.049 | 0.057, 0.041, 0.043 |
| | 4M | 0.065, 0.053, 0.052 | 0.056, 0.043, 0.042 |
| The most of 11 followers, which may have computed it | 400,000 | 0.065, 0.049, 0.049 | 0.062, 0.047, 0.043 |
| A replica without followers | 400,000 | 0.079, 0.066, 0.065 | 0.079, 0.062, 0.063 |
| | 4M | 0.080, 0.071, 0.070 | 0.079, 0.065, 0.063 |
| An upstream of 5 or 6 full followers, and as many scoped | 400,000 | 0.160, 0.141, 0.142 | 0.159, 0.144, 0.147 |
| | 4M | 0.154, 0.148, 0.144 | 0.163, 0.149, 0.146 |

Memory did not change, nor did the time by which a follower trails its upstream. The cost is on the LAN: a follower received 1.36 times the bytes of the log instead of 1.00. By `BenchmarkLayout`
that becomes 2.3 to 2.7 times with 4M keys once compactions have begun.

### Its own gain, and an upstream of 40

a81dd635 has the cheaper patches and the batched stream, and 2f2d5b1e adds only copies and pauses. They ran in the same way, with 400,000 keys and a warm-up of 22 s. The upstream of 40 is
from `sites --sites 1 --servers 42 --scoped-sites 1 --voters 3`. In the first run the hypervisor withheld 612 CPU-seconds, and ten followers had not finished their checkpoint when the window ended.

| Median cores, each run | a81dd635 | 2f2d5b1e |
|---|---|---|
| A full follower in `dense` | 0.065, 0.043, 0.046 | 0.058, 0.036, 0.040 |
| One of the 38 in `sites` | 0.062, 0.042, 0.045 | 0.055, 0.036, 0.039 |
| Their upstream | 0.247, 0.195, 0.210 | 0.266, 0.208, 0.232 |
| p99 of a follower behind it, ms | 50.5, 9.7, 9.7 | 71.5, 8.9, 8.9 |

**0.03 is still missed.** Checkpoints are now about 0.002 of those cores, and the rest is the cost of each block.

**Wrong guess: that sending costs 1 ns a byte.** It was 2 to 3 ns on loopback. Forty copies of the 57 MB that 4M keys reach would then take 0.08 to 0.11 cores, and the upstream would pass its target
of 0.25. So it now sends 1 GiB a minute at most, and refuses the rest. That covers 18 followers at that size, and all 40 up to 27 MB. The bound was calculated; no fleet ran long enough to reach it.

## A node that is behind

A checkpoint did not yield enough on a starved host. With a third of their cores, hosts of 48 servers wrote every checkpoint on time while their commits were 6 s late. A nice value of 10
leaves a thread a tenth of a share, which there is about what a checkpoint needs, and under a CPU quota it has no effect. A node that lags by over a second now pauses its checkpoint.

Eight followers of one fleet ran under the same cgroup quota, for 115 s at each, on four busy cores. Half had an upstream of 40c47cac, which sends no copies. Their staleness was sampled each
second, and is 0.6 to 0.7 s without a quota. Each cell has two followers, in one run.

| Quota, cores | a371711f | Pauses only | Pauses and copies |
|---|---|---|---|
| 0.04: most staleness, s | 1.4, 1.6; with the old upstream 1.5, 1.6 | 1.5, 1.3 | 1.3, 1.1 |
| 0.03: the same | 1.7, 1.6; 2.6, 1.9 | 1.6, 1.8 | 1.5, 1.4 |
| 0.024: the same | 5.8, 10.0; 17.5, 15.6 | 2.8, 3.8 | 4.2, 2.6 |
| 0.024: samples over 3 s | 30, 38; 64, 63 | 0, 2 | 6, 0 |
| 0.024: checkpoints completed | 0 | 0 | 2, 1 |

So all keep 3 s with 0.03 cores, and the new ones nearly do with 0.024. A pause only postpones the work: at 0.024 those followers would have missed the promise later. At 0.03 only the ones that copied kept up
with their checkpoints. A copy does not pause, because it holds one of the upstream's four transfers. Under the lowest quota it took up to 10 s, which probably caused those six samples.
