# Comparison with the baseline

Commit `6e91ddc` against the [baseline](baseline.md), `c9873dd`: three runs each, alternately, with no warm-up run.

**Publish-to-fleet latency did not improve.** The median p99 is 662 ms against the baseline's 617 ms, inside the
baseline's range of 319 to 673 ms. The worst run, at 1,245 ms, is the newer commit's. The median replica uses 11% less
anonymous memory and receives 4% fewer bytes per log byte. Its CPU use is about the same.

Hardware: an AMD EPYC guest with 32 vCPUs, 125 GiB and one disk for all 65 nodes; Linux 6.18, Go 1.26.8. The guest ran
nothing else, but its host had other tenants. The local profile has 40,000 keys instead of 4M.

    go build -o bin/ ./cmd/epilog ./cmd/epilog-bench    # in the checkouts old/ and new/
    new/bin/epilog-bench local --bin-dir old/bin        # as root
    new/bin/epilog-bench local --bin-dir new/bin

## Every run

Columns are in the order of execution. Times are in ms. Replica figures are those of the median replica without reads.

| | 1: baseline | 2: new | 3: baseline | 4: new | 5: baseline | 6: new |
|---|---|---|---|---|---|---|
| **Replica kills, 90 s** | | | | | | |
| Publish-to-fleet p50 | 205 | 202 | 206 | 202 | 201 | 203 |
| Publish-to-fleet p99 | 271 | 1,404 | 567 | 532 | 555 | 525 |
| Maximum | 377 | 2,113 | 782 | 758 | 869 | 816 |
| Later than 1 s; than 3 s | 0; 0 | 3,092; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Commit p99 | 133 | 1,072 | 402 | 387 | 409 | 374 |
| Longest write gap | 179 | 1,400 | 273 | 293 | 268 | 363 |
| Replica cores | 0.137 | 0.119 | 0.121 | 0.120 | 0.121 | 0.119 |
| Bytes received per log byte | 1.73 | 1.66 | 1.70 | 1.66 | 1.70 | 1.67 |
| Machine CPU, % | 53 | 47 | 52 | 48 | 47 | 48 |
| **Leader kill, 30 s** | | | | | | |
| Publish-to-fleet p50 | 217 | 212 | 212 | 211 | 210 | 212 |
| Publish-to-fleet p99 | 843 | 879 | 942 | 937 | 881 | 996 |
| Maximum | 1,279 | 1,192 | 1,230 | 1,366 | 1,186 | 1,437 |
| Later than 1 s; than 3 s | 360; 0 | 242; 0 | 391; 0 | 377; 0 | 332; 0 | 572; 0 |
| Longest write gap | 762 | 741 | 736 | 737 | 752 | 752 |
| Replica cores | 0.136 | 0.119 | 0.118 | 0.117 | 0.118 | 0.116 |
| Bytes received per log byte | 1.70 | 1.66 | 1.70 | 1.67 | 1.72 | 1.67 |
| Machine CPU, % | 53 | 49 | 47 | 47 | 48 | 46 |
| **Both windows** | | | | | | |
| Publish-to-fleet p50 | 207 | 203 | 208 | 204 | 203 | 204 |
| **Publish-to-fleet p99** | **319** | **1,245** | **617** | **618** | **673** | **662** |
| Restart to current, median | 2,066 | 1,760 | 1,696 | 1,786 | 1,654 | 1,719 |
| Replica cores | 0.138 | 0.119 | 0.121 | 0.120 | 0.121 | 0.118 |
| Replica anonymous memory, MiB | 84 | 75 | 84 | 75 | 83 | 75 |
| Bytes received per log byte | 1.73 | 1.66 | 1.71 | 1.66 | 1.73 | 1.67 |
| Packets that the emulator delivered late, % | 1.0 | 0.4 | 1.2 | 0.3 | 0.2 | 0.3 |

All six runs passed with no wrong answer: 5.2M values validated in each, and the expected final digest on all 65 nodes.

## Unexplained commit stalls

In every run, at both commits, commits stalled during the replica kills although there was no election. The longest
write gap was 179 to 363 ms in five runs and 1,400 ms in run 2. The cause was not identified then; see [commit-stalls.md](commit-stalls.md). One hypothesis is
writeback on the shared disk delaying the voters' syncs, since the 65 logs together grow by about 175 MiB/s. Disk latency
was not recorded in these runs, and three runs cannot show whether the long stall is specific to the newer commit.

## Variants

Commit `ca3bae7`, one run each, on another guest of the same size. Loss is 5% unless stated.

    bin/epilog-bench local --scenario fault-free:30s --incompressible
    bin/epilog-bench local --scenario fault-free:30s --loss 0          # also 0.01 and 0.2
    bin/epilog-bench local --scenario rejoin-under-kills:45s
    bin/epilog-bench local --scenario burst:30s

| Window | Publish-to-fleet p50 / p99 / maximum, ms | Later than 1 s; than 3 s | Write gap, ms | Replica cores | Bytes per log byte | Machine CPU, % |
|---|---|---|---|---|---|---|
| Incompressible values | 241 / 354 / 417 | 0; 0 | 80 | 0.144 | 1.32 | 65 |
| No loss | 203 / 216 / 228 | 0; 0 | 26 | 0.120 | 1.35 | 48 |
| 1% loss | 202 / 213 / 228 | 0; 0 | 20 | 0.119 | 1.41 | 46 |
| 20% loss | 201 / 214 / 241 | 0; 0 | 21 | 0.122 | 2.11 | 50 |
| Two regions stopped, 10 s | 151 / 197 / 234 | 0; 0 | 69 | 0.128 | 1.66 | 39 |
| Their rejoin under kills, 45 s | 222 / 783 / 1,180 | 231; 0 | 752 | 0.124 | 1.73 | 51 |
| Burst, 29,919 changes/s | 204 / 220 / 247 | 0; 0 | 29 | 0.163 | 1.55 | 56 |

All six runs passed with no wrong answer and the expected final digest on all 65 nodes.

- With incompressible values the emulator delivered 12% of packets late, so that row includes delay from the harness.
  The share was 2.5% in the rejoin run and at most 0.3% in the others.
- The 20 emptied replicas were current after 4.9 s (median) and 5.4 s (maximum), against a floor of 0.26 s for this small
  data set. The leader was killed 5 s after they restarted. Voters served 29% of the catch-up data.
- A loop beside these runs appended 4 KiB and called `fdatasync` every 200 ms. Its delays above 50 ms, at most 290 ms,
  all occurred during preloading or shutdown. These runs are shorter than the comparison and did not reproduce its
  stalls, so they do not test the disk hypothesis.
