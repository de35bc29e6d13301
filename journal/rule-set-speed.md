# Speed of the rule-set commands

Single runs against `epilog dev` on a 32-core machine that other work kept at a load average of 24 to 75, so they are
upper bounds. Input is shuffled JSON Lines, 132 bytes a line. The 100-key runs used 5 voters and 2 replicas; the others
3 voters and 1 replica, sharing 6 cores with the command.

| Command | 100 keys | 1,000,000 keys | Its peak memory at 1,000,000 |
|---|---|---|---|
| `apply`, new prefix | 0.11 s | 16.8 s | 671 MB |
| `apply`, no difference | 0.07 s | 7.3 s | 420 MB |
| `apply`, 1% changed | 0.07 s | 6.7 s | 426 MB |
| `apply`, 99% changed | 0.07 s | 20.8 s | 960 MB |
| `diff`, all changed | 0.07 s | 10.3 s | 934 MB |
| `history` | 0.05 s | 2.9 s | 26 MB |
| `rollback`, all changed | 0.06 s | 20.8 s | 969 MB |
| `import` | 0.07 s | 16.4 s | 493 MB |
| `import --non-atomic` | 0.07 s | 10.3 s | 59 MB |
| `export` | 0.05 s | 5.8 s | 42 MB |

`import --non-atomic` of 4,000,000 keys and 3 GB into one voter took 74 s and 80 MB on 5 cores. The values were highly
compressible and the keys sorted. The export took 29 s and had the digest of the input. `site add` wrote 900 bundles in
1.8 s, and repeated in 0.6 s.

## Gaps

- The first million-key `apply` was refused: the operation that marks the prefix was number 1,000,001. System operations
  now have their own allowance.
- Loading a million records spent 44% of its time in one sort. Sorting runs during parsing and then merging them took
  `BenchmarkLoadMillionShuffledRecords` from 3.47, 3.76 and 4.10 s to 3.25, 3.33 and 3.07 s in alternating runs, and
  from 782 to 569 MB allocated. The profile suggested a larger gain.
- Not tried: reading the stored keys while the file is parsed. It would hold every stored key in memory, and lengthen
  the time in which another writer's commit fails the `apply`.
- `history` spends its time in the server: the command used 0.26 s of CPU. The commit accounts for most of the
  difference between a 1% and a 99% `apply`.

## One changed key in a million

`BenchmarkOneChangedKey` with `-keys 1000000 -replicas 0 -benchtime 3x`, in alternating runs on an idle 32-core machine:

| Command | Before (57e8750) | After (6dfcfc9) |
|---|---|---|
| `apply` | 3.76, 3.91, 3.86 s | 1.20, 1.17, 1.26 s |
| `render`, from the `put` to the new file | 0.19, 0.16, 0.18 s | 0.17, 0.18, 0.17 s; not changed |

The steps were timed only on a loaded machine, in two groups:

1. From 4.85 to 3.07 s. Half of loading was the merge of the sorted runs, which waits for memory, so ranges of keys are now merged
   concurrently. The stored keys are read in the binary encoding while the file is parsed. That was rejected above, when other
   writers could still fail an `apply`; it holds up to a million stored keys in memory. The leader scans the prefix once, not twice.
2. From 3.07 to 2.47 s. Parsing then took 1.5 to 2.7 s and the comparison 0.7 to 0.9 s, because each key and value of a shuffled
   file was a cache miss. JSON is now decoded in batches in the background, and the merged entries are copied in order.

`GOGC=800` changed nothing that the noise let one see. The goal of 1 s is missed. What remains in sequence is validating each
entry, the leader's scan for its condition, and releasing the memory at exit. Most of the gain needs several cores.
