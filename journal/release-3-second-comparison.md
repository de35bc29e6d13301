# The third release's final commit against its predecessors

Commit a62e4da ran against the first release (b42310f), the [first baseline](baseline.md) (c9873dd) and, for the client protocols, 08c27fa.
The method, the units and `short.yaml` are those of [the comparison of 23617d2](release-3-comparison.md): three runs of each commit,
alternately, without warm-up runs, on a fresh 32-core AMD EPYC guest for each comparison. Columns are in the order of execution.

- Against b42310f, the median run's steady p50 fell from 159 to 153 ms and its p99 from 187 to 165 ms.
- Against c9873dd, they fell from 200 to 153 ms and from 221 to 165 ms, and replica CPU by a third.
- **Regressions:** a replica uses about three times the anonymous memory of either, and receives 10% more bytes than at b42310f.
  The steady commit p50 / p99 rose by 1 / 2 ms against b42310f, and by 5 / 8 ms against c9873dd.
- Against 08c27fa, no write protocol measurably slowed. The read medians are 2 to 3% lower, which three runs cannot separate from noise.

In all 12 fleet runs, no answer was wrong, no commit was later than 3 s, all 65 digests were equal, and there was one election.

    CGO_ENABLED=0 go build -o bin/ ./cmd/epilog ./cmd/epilog-bench    # in each checkout
    bin/epilog-bench local --scenario short.yaml --output /dev/shm/run    # as root

## Against b42310f

| | b42310f | a62e4da | b42310f | a62e4da | b42310f | a62e4da |
|---|---|---|---|---|---|---|
| Verdict | passed | passed | passed | passed | passed | passed |
| Host wait, s | 49 | 6 | 7 | 3 | 3 | 1 |
| Steady: p50 / p99 | 160 / 187 | 153 / 165 | 159 / 190 | 153 / 165 | 159 / 186 | 153 / 164 |
| Its worst 10 s, p99 | 197 | 165 | 197 | 166 | 194 | 165 |
| Its commit p50 / p99 | 75 / 87 | 76 / 87 | 75 / 85 | 76 / 87 | 75 / 85 | 75 / 86 |
| Its cores: replica; voter | 0.107; 0.282 | 0.081; 0.205 | 0.085; 0.231 | 0.078; 0.195 | 0.085; 0.231 | 0.073; 0.184 |
| Leader kill: p99; worst 10 s | 880; 954 | 769; 870 | 801; 882 | 766; 875 | 952; 1,037 | 750; 857 |
| Its commit p99 | 740 | **769** | 720 | **773** | 749 | **751** |
| Write gap: steady; leader kill | 31; 743 | 25; 744 | 26; 742 | 28; 758 | 26; 741 | 26; 739 |
| Both windows: p99 | 559 | 447 | 510 | 439 | 640 | 456 |
| Restart to current, median | 1,663 | 1,508 | 1,293 | 1,528 | 1,364 | 1,484 |
| Anonymous MiB: replica; voter | 62; 135 | **203; 266** | 62; 128 | **203; 269** | 62; 134 | **203; 268** |
| Bytes received per log byte | 1.50 | **1.65** | 1.49 | **1.65** | 1.49 | **1.65** |

Commit 23617d2 used 236 MiB on a replica and 295 MiB on a voter in this scenario, on other guests.

## Against c9873dd

| | c9873dd | a62e4da | c9873dd | a62e4da | c9873dd | a62e4da |
|---|---|---|---|---|---|---|
| Verdict | passed | passed | passed | passed | passed | passed |
| Host wait, s | 31 | 5 | 67 | 4 | 11 | 2 |
| Steady: p50 / p99 | 200 / 221 | 153 / 165 | 199 / 219 | 153 / 165 | 202 / 238 | 153 / 164 |
| Its worst 10 s, p99 | 235 | 165 | 233 | 165 | 319 | 165 |
| Its commit p50 / p99 | 71 / 79 | **76 / 86** | 70 / 79 | **76 / 87** | 70 / 77 | **76 / 86** |
| Its cores: replica; voter | 0.135; 0.278 | 0.076; 0.189 | 0.116; 0.252 | 0.078; 0.195 | 0.118; 0.245 | 0.075; 0.187 |
| Leader kill: p99; worst 10 s | 1,051; 1,150 | 805; 886 | 1,072; 1,202 | 723; 865 | 909; 983 | 723; 846 |
| Its commit p99 | 756 | 782 | 809 | 750 | 732 | 754 |
| Write gap: steady; leader kill | 22; 752 | 27; 763 | 25; 778 | 28; 740 | 24; 738 | 26; 739 |
| Both windows: p99 | 799 | 435 | 761 | 434 | 567 | 434 |
| Restart to current, median | 1,754 | 1,546 | 1,541 | 1,616 | 1,473 | 1,459 |
| Anonymous MiB: replica; voter | 71; 144 | **203; 268** | 71; 144 | **203; 267** | 72; 141 | **203; 263** |
| Bytes received per log byte | 1.78 | 1.65 | 1.75 | 1.65 | 1.76 | 1.65 |

Each run of c9873dd had more host wait than any of a62e4da, but its steady p50 equals that of 2cdb5d6 on a quiet host within 3 ms.

## Against 08c27fa: the client protocols

Since c1191f7, each operation of a write is charged to the memory budget. Each write here has one operation, so the cost for large
transactions was not measured. These commands report no verdict and no worst 10 s. All exited with status 0, so no write failed.

    bin/epilog-bench throughput --duration 8s
    bin/epilog-bench reads --keys 400000 --initial-changes 90000 --cores 4 --duration 2s --cases 'get32-uniform|range-skewed'
    bin/epilog-bench throughput --duration 8s --protocol http-txn    # then resp, then etcd

| | 08c27fa | a62e4da | 08c27fa | a62e4da | 08c27fa | a62e4da |
|---|---|---|---|---|---|---|
| Host wait, s | **211** | 1 | 1 | 1 | 1 | 1 |
| Writes/s, `PUT /v1/kv` | 29,710 | 56,142 | 56,029 | 54,726 | 52,729 | 53,499 |
| Writes/s, `POST /v1/txn` | 20,269 | 47,831 | 46,620 | 46,739 | 48,135 | 48,566 |
| Writes/s, RESP | 45,375 | 63,683 | 60,957 | 58,124 | 61,224 | 63,160 |
| Writes/s, etcd protocol | 46,685 | 44,966 | 43,628 | 41,691 | 43,610 | 45,328 |
| RESP GETs, pipeline 32, millions/s | 1.65 | 2.35 | 2.37 | **2.04** | 2.44 | 2.33 |
| etcd-protocol reads/s | 68,400 | 105,000 | 103,000 | **91,900** | 112,000 | 106,000 |

The read rows are medians of three rounds. The first run of 08c27fa was disturbed, so the comparison is with the mean of its other two.
The medians of a62e4da are 1 to 3% above that mean for writes, 3% below for GETs and 2% below for etcd-protocol reads.
Its second run read 15% slower in both protocols, without host wait and for an unknown cause, and all three of its GET figures are below
both undisturbed ones of 08c27fa. A small loss in reads is neither shown nor excluded.
