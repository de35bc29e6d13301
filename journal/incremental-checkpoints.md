# Checkpoints that write what changed

## Problem

At the reference load a replica rewrote its 3 GB every ten minutes, and kept an uncompressed second copy of the log: 690 GB of disk
writes a day, against a limit of 150 and a goal of 80. A checkpoint reused 0 of 1,188 chunks when 284 MB had changed, because skewed
writes still touch every key range. Three things constrain the fix:

- Every node must write the same bytes, because a checkpoint is also the snapshot and the voters attest its hash.
- The snapshot's size sets the rejoin time, and patches add dead records to it.
- Without the second copy, a restart replays the log. At 3 µs per change on a fast core, ten minutes take 5 s, and a site that was
  down for 20 s must be current in 3. So checkpoints must come about once a minute, ten times as often as before.

## Roofline

Per change at the reference load, with a request ID on each transaction:

| | Floor | Before | Now |
|---|---|---|---|
| Disk bytes: log | 192, the log itself | 192 | 192 |
| Disk bytes: everything else | 85: each minute's surviving records once, and the request records | 2,470 | 330 |
| Apply, CPU | 1.2 µs to decompress | 5.3 µs | 3.0 µs in a replay, 4.6 µs live |
| Checkpoint, CPU | About 2 µs to encode the 40% of changes that survive a minute, and to hash and write 85 bytes | 8.9 µs | 6.5 µs |
| Page faults in a checkpoint | 0 | Not counted | 0.03 |

The log alone is 50 GB a day, so the goal of 80 leaves 30 for checkpoints, and writing each minute's changes once takes 22 of those
before any compaction. The goal and a short replay exclude each other. The replay won, because its limit is a requirement.

## Options

A shard is a base chunk under at most K patches. K = 0 is the old design with compression. K = 1 is one patch file per chunk, rewritten
at each checkpoint. K = 3 is levels within each shard. All three are the same code with another `layout`, so they can be measured again:

    go test ./internal/store -run xxx -bench Layout -benchtime 1x -store.keys 400000 -layout.duration 160m \
        -layout.request-ids=false -layout.patches 1 -layout.values text -layout.uniform

The runs have a tenth of the keys and of the rate, and sizes are multiplied by ten. Each is one run, measured over the last 80 minutes of
block time. Sizes are deterministic. CPU times come from a busy shared machine and vary by about 30%. "Text" is slices of Go's source
code, and "tiny" is numbers of up to three digits. One checkpoint a minute:

| Values, compacted size | Writes | Log, GB a day | Checkpoints, GB a day: K = 1; 3 | Snapshot, MB: K = 1; 3 | Checkpoint µs per change: K = 1; 3 |
|---|---|---|---|---|---|
| Reference, 661 MB | Skewed | 45 | 229; **87** | 881; 880 | 11.0; 7.4 |
| | Uniform | 44 | 306; **191** | 963; 951 | 17.3; 14.6 |
| Text, 1,154 MB | Skewed | 70 | 355; **119** | 1,362; 1,347 | 12.5; 7.6 |
| | Uniform | 70 | 419; **260** | 1,329; 1,322 | 18.6; 15.2 |
| Incompressible, 2,972 MB | Skewed | 170 | 908; **298** | 3,492; 3,488 | 18.8; 9.7 |
| | Uniform | 170 | 1,063; **663** | 3,362; 3,350 | 25.7; 19.1 |
| Tiny, 109 MB | Skewed | 5 | 40; **14** | 140; 133 | 5.6; 3.5 |
| | Uniform | 5 | 48; **29** | 147; 145 | 8.3; 6.4 |

Levels win everywhere at the same snapshot size. Only the reference and tiny data with skewed writes, and tiny data with uniform ones,
stay under 150 GB a day. The cost of two more probes was within this machine's noise: misses took 310 to 490 ns with K = 1, and 340 to 600 with
K = 3. At full size, where the buckets leave the processor's cache, a miss takes about 0.8 µs and a uniform hit 1.6.

Each parameter by itself, on the reference data with skewed writes. The default is K = 3, compaction at 30%, and one minute:

| Variant | Checkpoints, GB a day | Snapshot, MB | Peak disk, MB |
|---|---|---|---|
| Before: uncompressed, K = 0, 10 minutes | About 450, and 190 of delta files | 770 after zstd | 5,500 |
| Compression alone: K = 0, 10 minutes | 108 | 752 | 2,903 |
| K = 0 | 988 | | |
| K = 1; 2; **3**; 4 | 229; 101; **87**; 85 | 881; 890; **880**; 877 | 2,551; 1,854; **1,788**; 1,806 |
| Compaction at 15; 20; **30**; 45% | 130; 107; **87**; 78 | 814; 836; **880**; 944 | 1,953; 1,866; **1,788**; 1,759 |
| K = 1, compaction at 15% | 175 | 817 | 2,165 |
| Every 30 s; 2 minutes | 105; 69 | 883; 882 | 1,792; 1,763 |
| Every 10 minutes: K = 1; 3 | 45; 45 | 867; 849 | 2,202; 2,186 |

- Compression alone would have met the limit within 3 GB, with a ten-minute replay. What patches buy is the frequency.
- At ten minutes one patch is as good as three. Levels pay only because checkpoints are frequent.
- Patches cost the snapshot 17% over a compacted one of the same state (880 against 752; the state grows during the run). It is
  14% larger than the old zstd stream, but neither end spends CPU on it. Compacting at 20% would save 5% of a rejoin and pass 150 GB a day.
- Peak disk includes five minutes of older checkpoints, which peers that are downloading need.

Levels that span all shards, as in LevelDB, were not built. They would write fewer files, but the same bytes, and repair, reuse and
compaction would no longer have one unit. The design with full rewrites, mixed bases and local checkpoints is that of b42310f. The commit
"Write checkpoints as patches, and migrate stores of format 1" removed it.

**Which patches to merge.** In a model where t minutes change 16 × t^0.67 MB, the greedy-dual rule writes 75 GB a day with K = 3.
Merging by equal counts, a binomial counter, also writes 75. The best schedule for a 40-minute cycle, by dynamic programming, writes 69.
Greedy-dual stayed, because it also adapts to a shard that gets one large change.

## At full size

4M keys with request IDs, measured over the second of two hours of block time. Writes count the bytes of files, without the file
system's own.

| | Checkpoints and log, GB a day | Snapshot | Peak disk | Checkpoint CPU per change |
|---|---|---|---|---|
| First version | 94 + 50 | 904 MB | 1,776 MB | 7.0 µs |
| Chunks of request records a quarter as large, since both ends are rewritten every minute | **85 + 50** | 908 MB | 1,741 MB | 6.5 µs |

In the first version's profile, a fifth of the checkpoint's CPU went to creating its 330 files, a tenth to writing them, and a tenth to encoding.
One file per checkpoint would save the first, and lose the reuse of files by hash.

Opening the log used to read and checksum all 400 MB of it. With an index beside each full segment it reads two records of each.
Replaying a whole minute then takes 0.54 s on one pinned core, half of it in decompression. The old store needed 2.2 s at its worst.

Ten times the keys at the same write rate, in the first minutes after a compaction, on the busy machine:

| Keys; checkpoint interval | Base | Checkpoints, GB a day | Checkpoint CPU per change | Restart at the worst moment, CPU |
|---|---|---|---|---|
| 4M; 1 minute | 718 MB | 37 | 4.3 µs | 1.2 s |
| 40M; 9 minutes | 7,005 MB | 37 | 5.7 µs | 13.0 s |
| 40M; 2 minutes | 6,825 MB | 46 | 6.3 µs | 4.4 s |

The first rule scaled the interval with the data, for fear of 2,600 small files per checkpoint. They cost a tenth more CPU, and the
shorter interval restarts three times as fast and keeps the delta in memory. So it now grows a quarter as fast.

## The same bytes everywhere

The old manifest was a function of the state, so a node could skip marks. A patch depends on its base chunk, which depends on history.
Two ways keep that deterministic: a fixed calendar of compactions, or making every node write every mark. The calendar cannot adapt to
skew. Writing every mark costs a lagging node what the others have already paid, and no more, so that was chosen. All that the rules need,
such as merge credits, is in the manifest, so a node that installs a snapshot continues the chain.

Because consecutive checkpoints share most files, a base is always one whole checkpoint. That removed partial commits, ranges from
different checkpoints, local checkpoints, the installer's planning and the forced garbage collections.

A replica that is 40 minutes behind fetches only changed items, but it still writes every base chunk that the fleet compacted meanwhile,
which is most of them. Writing less would need files that differ between nodes.

## Migration

Old marks mean "a function of the state", which is exactly a full checkpoint. So the migration writes a full checkpoint at the old base's
position, and nodes that start from different positions meet at the last old mark, with no step by the leader. The first plan had the leader
log a special mark, and a flag on migrated bases to excuse them from old attestations. That fails for a node that installs a snapshot and then
replays an old attestation. Attestations now carry their manifest version, and old ones decode as absent.

The tests open eight stores that b42310f's code wrote, among them a half-written checkpoint and a snapshot of two checkpoints, with a crash
before each write and a power loss before each sync.

On real processes, three voters and two replicas with 200,000 keys (107 MB) were written by b42310f and restarted with the new build. Each
migrated in 0.6 to 2.2 s, the export was unchanged, and `verify` found all equal. One site was then put back to its old data, after the others had
compressed theirs and trimmed their log. **It downloaded the whole snapshot, 17 MB.** A difference named its compression table by hash, and the
site had never seen that table. The tests had missed it, because all their stores share one process and so one set of loaded tables. A difference now
carries the table, and the site received 1.9 MB.

## On one-core hosts

The [first run](reports/patched-store-first-run.txt) had 4M keys, 12 one-core hosts and a cold page cache. **It failed**, with no wrong
answer: publish-to-fleet p99 was 9.3 s in the steady window. The slow hosts had no idle CPU, because that build sent a small fleet a block every
5 ms and compressed each value as it was applied. It showed two things about checkpoints:

- A replica was ready 1.2 to 1.4 s after a cold start, and had all 677 MB mapped at the first sample, 20 s in.
- Wrong guess: resting seven times as long as each step had taken would yield to a busy host. It did, until a checkpoint took 55 to 85 s,
  longer than the interval, and restarts replayed two minutes of log. The pace now counts the thread's CPU time, so waiting counts as rest.

The [second run](reports/half-memory.txt) also had 12 one-core hosts, with 20 ms blocks. Another process then took memory until 430 MB
were available, of which the delta's growth took over 100 more. About 350 of the base's 675 MB stayed mapped. **It passed:**

| Window | Publish-to-fleet p99; maximum | Local read p99 | Replica cores |
|---|---|---|---|
| 15 s after a cold start | 203; 239 ms | 11.6 ms | 0.18 |
| While the memory is taken | 206; 287 ms | 17.9 ms | 0.18 |
| Half the memory, during a checkpoint | 182; 215 ms | 15.0 ms | 0.27 |

One host had 1,400 major faults a second, and its checkpoint took 43 s, because it looks up each changed key in the base to complete its
version. The live log did not notice either.

On 67 such hosts with enough memory, in one run, a checkpoint wrote 13 to 38 MB in 10 to 22 s on the host that was examined. Replicas used 0.15 to 0.16
cores and at most 331 MB of anonymous memory in the windows with checkpoints. Two things are not shown:

- Whether a checkpoint adds under 10 ms to p99. One host lost half of its core to another tenant, and set the tail in those windows.
- A site that was down for 20 s took 2.6 to 4.0 s to serve, against a limit of 3. Opening the store took 0.2 to 1.0 s of that, and
  fetching and applying the missed log the rest.
