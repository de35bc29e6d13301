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
