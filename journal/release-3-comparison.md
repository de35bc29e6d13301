# The third release against its predecessors

Commit 23617d2 ran in the local profile against the second release (ca4a3d0), the first (b42310f) and an early baseline (2cdb5d6).
Each comparison had three runs of each commit, alternately, without warm-up runs, on a fresh 32-core AMD EPYC guest that ran nothing
else. Each commit used its own harness, and the nodes kept their data in memory.

- **Against ca4a3d0, latency and CPU did not measurably change, and memory regressed by a tenth.** The cause was not investigated.
- Against 2cdb5d6, the steady p50 fell from 199 to 153 ms, the p99 from 222 to 165 ms, and replica CPU by about 30%.
  The steady commit p50 rose by 5 ms and its p99 by 9 ms.
- A replica uses over three times the anonymous memory of the two older commits, and receives 11% more bytes than at b42310f.
  Most of both differences existed at ca4a3d0.

All 18 runs passed, with no wrong answer, no commit later than 3 s, and the expected final digest on all 65 nodes.

Columns are in the order of execution, and times are in ms. Latencies are publish-to-fleet unless named. Replica figures are those
of the median replica without reads. "Host wait" is the time that the guest's CPUs waited for the hypervisor, summed over a run.
Where it is hundreds of seconds, the latencies partly measure the host's other tenants.

## Against ca4a3d0: the default scenario

    CGO_ENABLED=0 go build -o bin/ ./cmd/epilog ./cmd/epilog-bench    # in each checkout
    bin/epilog-bench local                                            # as root
    bin/epilog-bench throughput --duration 8s
    bin/epilog-bench reads --keys 400000 --initial-changes 90000 --cores 4 --duration 2s --cases 'get32-uniform|range-skewed'
    CGO_ENABLED=0 go test ./test/scale -run '^$' -bench OneChangedKey/apply -benchtime 4x -keys 1000000 -replicas 0

| | ca4a3d0 | 23617d2 | ca4a3d0 | 23617d2 | ca4a3d0 | 23617d2 |
|---|---|---|---|---|---|---|
| Host wait, s | **870** | 9 | **1,016** | **932** | 10 | 7 |
| Steady, 90 s: p50 / p99 | 162 / 591 | 153 / 165 | 169 / 394 | 162 / 192 | 153 / 165 | 153 / 165 |
| Its worst 10 s, p99 | 779 | 166 | 567 | 205 | 166 | 166 |
| Its commit p50 / p99 | 82 / 361 | 76 / 87 | 85 / 233 | 80 / 102 | 76 / 87 | 76 / 87 |
| Its cores: replica; voter | 0.109; 0.240 | 0.085; 0.208 | 0.103; 0.239 | 0.100; 0.245 | 0.089; 0.220 | 0.087; 0.209 |
| Leader kill, 30 s: p99; worst 10 s | 787; 987 | 617; 862 | 689; 982 | 634; 850 | 643; 816 | 647; 829 |
| Write gap: steady; leader kill | 224; 747 | 26; 753 | 128; 744 | 45; 729 | 28; 734 | 27; 726 |
| Both windows: p99 | 620 | 178 | 453 | 237 | 176 | 176 |
| Restart to current, median | 2,827 | 1,799 | 2,630 | 1,997 | 1,839 | 1,630 |
| Anonymous MiB: replica; voter | 265; 335 | **287; 362** | 262; 334 | **292; 366** | 263; 332 | **292; 369** |
| Bytes received per log byte | 1.63 | 1.65 | 1.64 | 1.65 | 1.65 | 1.65 |
| Durable writes/s | 51,844 | 48,470 | 38,327 | 49,835 | 48,158 | 49,601 |
| RESP GETs, pipeline 32, millions/s | 2.19 | 1.97 | 1.55 | 1.96 | 1.98 | 2.24 |
| etcd-protocol reads/s | 116,000 | 94,500 | 75,200 | 93,300 | 108,000 | 118,000 |
| `apply` of one key in a million, s | 1.45 | 1.47 | 1.69 | 1.47 | 1.35 | 1.42 |

The medians of the p99, 453 and 178 ms, are no evidence of a gain: the three runs on a quiet host agree within 2 ms. The one
disturbed run of 23617d2 had a shorter tail than the two of ca4a3d0, but the emulator also delivered half as many packets late.

The read rows are medians of three rounds on a tenth of the reference data. In each of the last four rows, the median of 23617d2 is
inside the range of ca4a3d0. That of etcd-protocol reads is 12% lower, and the runs of one commit differ by more than that, so a
loss of this size is neither shown nor excluded.

## Against b42310f: a shortened scenario

This comparison and the next ran 40 s of replica kills and a 20 s window with a leader kill, in place of 90 and 30 s.
The leader kill therefore weighs more in the p99 of both windows, which is not comparable with the table above.

    bin/epilog-bench local --scenario short.yaml --output /dev/shm/run

```yaml
- {name: steady, duration: 40s, random_kills: true}
- name: leader-kill
  duration: 20s
  faults: [{action: kill, at: 5s, duration: 10s, role: voter, only_if: leader}]
```

| | b42310f | 23617d2 | b42310f | 23617d2 | b42310f | 23617d2 |
|---|---|---|---|---|---|---|
| Host wait, s | **614** | **270** | **722** | **482** | **520** | **370** |
| Steady: p50 / p99 | 170 / 463 | 153 / 166 | 178 / 310 | 161 / 190 | 169 / 201 | 159 / 182 |
| Its worst 10 s, p99 | 535 | 167 | 367 | 203 | 203 | 189 |
| Its commit p50 / p99 | 81 / 264 | 76 / 87 | 85 / 133 | 80 / 103 | 80 / 100 | 79 / 97 |
| Its cores: replica; voter | 0.111; 0.268 | 0.083; 0.219 | 0.099; 0.253 | 0.098; 0.251 | 0.102; 0.274 | 0.098; 0.255 |
| Leader kill: p99; worst 10 s | 1,802; 1,958 | 744; 849 | 865; 964 | 835; 928 | 941; 1,006 | 804; 903 |
| Write gap: steady; leader kill | 205; 1,010 | 31; 733 | 75; 753 | 53; 741 | 41; 755 | 40; 741 |
| Both windows: p99 | 1,585 | 509 | 568 | 527 | 654 | 483 |
| Restart to current, median | 4,669 | 1,793 | 1,784 | 1,972 | 1,624 | 1,982 |
| Anonymous MiB: replica; voter | 63; 137 | **236; 295** | 63; 131 | **236; 296** | 62; 134 | **236; 295** |
| Bytes received per log byte | 1.48 | **1.64** | 1.49 | **1.65** | 1.49 | **1.65** |

Every run was disturbed, and each of b42310f more than any of 23617d2, so the table probably overstates the gain in latency.

## Against 2cdb5d6: the shortened scenario

Commit 2cdb5d6 followed the [first passing commit](baseline.md), c9873dd, which the earlier comparisons used. This host was quiet.

| | 2cdb5d6 | 23617d2 | 2cdb5d6 | 23617d2 | 2cdb5d6 | 23617d2 |
|---|---|---|---|---|---|---|
| Host wait, s | 4 | 1 | 3 | 8 | 8 | 3 |
| Steady: p50 / p99 | 199 / 222 | 153 / 165 | 199 / 222 | 153 / 165 | 199 / 226 | 153 / 165 |
| Its worst 10 s, p99 | 239 | 166 | 233 | 167 | 236 | 165 |
| Its commit p50 / p99 | 70 / 78 | **75 / 86** | 70 / 77 | **76 / 87** | 70 / 78 | **76 / 87** |
| Its cores: replica; voter | 0.133; 0.273 | 0.077; 0.187 | 0.115; 0.239 | 0.082; 0.204 | 0.116; 0.246 | 0.079; 0.193 |
| Leader kill: p99; worst 10 s | 1,215; 1,315 | 750; 870 | 1,005; 1,107 | 775; 885 | 979; 1,077 | 761; 887 |
| Write gap: steady; leader kill | 26; 1,133 | 31; 753 | 20; 746 | 26; 769 | 26; 740 | 28; 761 |
| Both windows: p99 | 854 | 442 | 676 | 443 | 737 | 433 |
| Restart to current, median | 1,839 | 1,656 | 1,573 | 1,722 | 1,518 | 1,483 |
| Anonymous MiB: replica; voter | 72; 145 | **235; 295** | 71; 142 | **236; 295** | 73; 142 | **236; 297** |
| Bytes received per log byte | 1.71 | 1.65 | 1.77 | 1.65 | 1.71 | 1.65 |

The first run of 2cdb5d6 had two elections after the leader kill. Every other run on this page had one.
