# Measuring the limit of the last replica's latency

**Problem.** At 496 replicas the last one had a p99 of 685 ms. The floor with the hosts' pauses was 181 ms, but a real-time thread measures those.
It sees neither the run queue nor the host's network path, nor any pause below 5 ms. So nobody knew how much of the difference a server can remove.

**Decision.** Each host receives bare datagrams in a process of its own. [The benchmark's manual](../docs/design/benchmarking.md#the-limit-of-the-last-server) has the definition.
A limit that is too high excuses the product, so each choice errs on the low side.

| Option | Result |
|---|---|
| The writer's host sends to all | Not built. 900 hosts at 25 a second are 22,500 packets a second, about a core of the leader's host behind a tunnel. |
| A tree, as the product has | Not built. A stalled relay would count against all hosts below it, and a protocol can route around that. |
| One sender for each host | Not built. A stamp at the send does not exclude a stall of the sender's tunnel or queueing discipline after it. The slow hosts would then also make their targets look slow. |
| **Two senders, and the lesser delay** | Chosen. At 5% loss, 1.2% of the intervals lacked a measurement, since a neighboring datagram may stand in. |
| Receive in the benchmark's process | Not built. The read load's goroutines and collections would count. |
| Go's `net` package and timers, in a separate process | Built first: 0.017 cores, a fifth of a replica. `GOMAXPROCS=1` changed nothing. |
| **Blocking system calls, outside the Go scheduler** | Chosen: 0.003 to 0.004 cores. |

The datagrams follow a fixed interval instead of the blocks, so the senders need no knowledge of the system under test, and the limit exists for the other systems too.

## Checks

| Run, on three shared cores | Publish to fleet, p50 and p99 in ms | Limit |
|---|---|---|
| `local`, six replicas, 300 changes/s | 147, 174 | 125, 131 |
| `host` and `report`, seven hosts on loopback with the program of 40c47cac. All processes of one host but the observer were stopped five times for 400 ms. | 9, 408 | 0, 376 |

In the second run, that host set all of the probe's slowest 1%, although it also sent to two others.
A simulated record of 20 minutes, with a mean delay of 30 ms in every interval, fits a 900th of 56 MiB at a resolution of 8 ms. It has no samples or pauses, so real records are coarser.
