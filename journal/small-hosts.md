# The new store, relay, admission and catch-up together on 67 small hosts

## Question

Each part was tuned alone. Do they meet the small-hosts thresholds together? A run at 900 hosts costs about 600 core-hours and one of these costs 16 to 20, so
the answer decides whether the large one is worth starting. **It is not yet.** The 3 s promise holds, but the latency thresholds do not.

## Runs

One run each, on different draws of hosts, so a difference between the last two columns is mostly the hosts'. The writer's host had 4 cores at ebcab9b and 8 at
8245d3a. Both shortened the rejoin window and added incompressible, overload and leader-kill windows; ebcab9b also shortened the steady ones.

| Publish-to-fleet p99 unless stated | Required | [b42310f](reports/small-hosts-a-b42310f.txt) | [ebcab9b](reports/small-hosts-ebcab9b.txt) | [8245d3a](reports/small-hosts-8245d3a.txt) |
|---|---|---|---|---|
| Verdict | | FAILED | FAILED | PASSED |
| Cold start | | 229 | 181 | 278 |
| Steady; checkpoint | 200; 210 | 273; 296 | 588; 335 | 262; 269 |
| Steady p50 | | 169 | 165 | 162 |
| Burst | 300 | 635 | 288, later 447 | 970 |
| One key beside a rule set | 300 | 966 | 521, later 616 | 410 |
| Incompressible burst | 1,000 | 31,000 in another run | 993 at 79% | 1,012 at 81% |
| Incompressible rule sets, s | 3 | 5.8 in another run | 6.6, 10.8 | 6.1, 10.5 |
| 22 emptied: median, last, s | 120 | 207, over 300 | 102, 178 | 98, 163 |
| The others meanwhile | 230 | 288 | 231 | 411 |
| Read p99: cold, steady, checkpoint | 8, 5, 6 | 25, 20, 43 | 4.9, 5.8, 5.8 | 8.2, 5.3, 7.5 |
| Replica cores with checkpoints | 0.16 | 0.29 | 0.159 | 0.156 |

ebcab9b failed because of the benchmark: its writer fell 27 s behind in the overload windows and never sent the last ones. It now skips and counts
what it cannot send in time. At 8245d3a that was a third of the overload, so the offered load was nearer seven times the rated one than ten.

## What sets the tail

**A wrong guess:** that host 49's 588 ms at ebcab9b came from its checkpoints, which took 15 to 22 s. Its samples show 30% to 55% steal from 140 s on, with
idle time left and no paging. It had stopped relaying, so it delayed nobody else. In the one steady-load window before that, the p99 was 181 ms.

At 8245d3a, hosts 54, 15 and 24 had 18%, 14% and 11% steal over the steady and checkpoint windows, and the median host 0.6%. They were the last replica
of 79% of the slowest commits in the steady window and 85% in the checkpoint window. Host 24 alone set the burst and the rejoin. Host 54 was the last to rejoin; 19 of the 22 took under 120 s.

So the tail is now the slowest host's own core, and no longer paging or a slow relay. The maximum over 900 hosts will include worse ones. In a profile of an
ordinary host, Epilog took 11% of the core, the tunnel 11% and the load generator 5%. A slow host can only be helped by giving it less to do for each block: fewer packets, less
parity, and a later checkpoint.

## Open

- The second incompressible rule set takes 10.5 s in both runs, and the first about 6. The slowest host's capacity explains 6. Nothing explains the rest yet, and both are slower than the fixed pace was.
- Admission lets the slowest site run up to a second behind before it refuses. That keeps the promise, but it cannot meet a p99 of 300 ms in a burst.
- A receiver in the rejoin was 21% idle, with 44% of its core in the tunnel and 29% in Epilog. A larger request window is untried.
- The base grew from 675 to 769 MB in seven minutes, with patches and inserts. A longer run must show where it levels off.
