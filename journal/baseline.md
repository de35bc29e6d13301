# Baseline

Commit `c9873dd` is the first at which the main job passed on real processes. Later versions are measured against it.

    go build -o bin/ ./cmd/...
    bin/epilog-bench local        # as root

To compare, build that commit's `epilog` into another directory and run the current `epilog-bench local` with and without
`--bin-dir`, alternately. The `baseline` scenario and the defaults of `local` must stay as they are.

Local profile: five voters and 60 replicas in six emulated regions, 5% loss, 3,000 changes/s for 120 s. Ten replicas and
the leader were killed and restarted. Scaled down: 40,000 keys instead of 4M, and read load on 5 replicas of 60.

**This is one run on a busy machine**: a 32-vCPU AMD EPYC guest with one disk for all 65 nodes, 78% and then 94% busy,
partly with other work. The emulator delivered 11% of packets more than 5 ms late, and the nodes last
measured 37 ms inside a region instead of 20. Rerun the baseline beside any commit that is compared with it.

| | Replica kills, 90 s | Leader kill, 30 s | Both |
|---|---|---|---|
| Transactions | 177,867 | 59,230 | 237,097 |
| Publish-to-fleet p50, ms | 219 | 306 | 224 |
| **Publish-to-fleet p99, ms** | **349** | 922 | **574** |
| Maximum, ms | 422 | 1,335 | 1,335 |
| Later than 1 s; than 3 s | 0; 0 | 468; 0 | 468; 0 |
| Commit p50 / p99, ms | 81 / 199 | 161 / 694 | 85 / 405 |
| Spread to singapore p50 / p99, ms | 136 / 188 | 139 / 320 | 136 / 256 |
| Longest write gap, ms | 189 | 768 | 768 |
| Elections | 0 | 1 | 1 |
| Restart to current, median / maximum, s | 2.0 / 2.4 | 3.5 / 5.1 | 2.1 / 5.1 |
| Median replica without reads: cores | 0.131 | 0.115 | 0.127 |
| The same: anonymous memory, MiB | 78 | 84 | 84 |
| The same: bytes received per log byte | 1.68 | 1.67 | 1.69 |

![Publish-to-fleet latency in each second](baseline.svg)

No answer was wrong: 5.2M values validated, 620,000 of them compared with the history, 36,280 reads with a minimum index,
36,432 reads of a rule set, and the expected final digest on all 65 nodes.

Two earlier runs, at `a3a0ee4` and `d54778d`, also had no wrong answer but failed on latency, with a p99 of 7.7 s and
12.8 s. [benchmark-method.md](benchmark-method.md) describes what changed in the harness between them and this run.
