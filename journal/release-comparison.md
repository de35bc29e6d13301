# The release against the baseline

The method is that of [the first comparison](baseline-comparison.md): the local profile with replica kills and a leader kill, three
runs of each commit, alternately, on a 32-core guest that ran nothing else. It ran twice, on different guests.

**The median fell by 39 ms and replica CPU by a quarter. The p99 did not measurably change**, because
[commit stalls](commit-stalls.md) set it at both commits.

| First guest | Baseline, c9873dd | d40a838 |
|---|---|---|
| Publish-to-fleet p50, ms | 211, 201, 202 | 162, 163, 163 |
| p99 | 340, 404, 970 | 392, 1,038, 559 |
| Commit p99 | 164, 276, 676 | 285, 913, 437 |
| Publish-to-fleet p99 in the leader-kill window | 959, 833, 870 | 706, 772, 739 |
| Elections without a leader kill | 0, 0, 1 | 0, 0, 0 |
| Replica cores | 0.136, 0.117, 0.121 | 0.086, 0.092, 0.090 |
| Bytes received per log byte | 1.73, 1.72, 1.72 | 1.50, 1.49, 1.50 |
| Restart to current, median, s | 2.2, 1.6, 1.6 | **4.1, 3.5, 4.9** |

The last row exposed [a regression from the sources' slow start](full-fleet-second-run.md#mass-rejoin). Commit 03424fb has its fix, and
also an experiment that writes the delta back every second.

| Second guest | Baseline, c9873dd | 03424fb |
|---|---|---|
| Publish-to-fleet p50, ms | 205, 209, 207 | 164, 177, 166 |
| p99 | 338, 3,503, 750 | 489, 586, 233 |
| Commit p99 | 187, 3,369, 459 | 361, 432, 111 |
| Publish-to-fleet p99 in the leader-kill window | 893, 925, 934 | 747, 945, 741 |
| Elections without a leader kill | 0, 2, 1 | 0, 0, 0 |
| Replica cores | 0.138, 0.136, 0.119 | 0.088, 0.119, 0.090 |
| Restart to current, median, s | 2.0, 2.1, 1.7 | 1.6, 2.5, 1.5 |
| Time that the guest's CPUs waited for the host, s | 46, 123, 363 | 15, 646, 18 |

No run had a wrong answer, and all 65 digests were equal in each. The baseline's second run here failed, with 4,340 commits later than 3 s.

Commit 0c3e327 removes the experiment, so the released server is d40a838 with the restart fix.
