# Making a slow host repeatable, and explaining the tail

On 901 hosts the steady p99 was 1,845 ms, and the report could only name the host that set it. Two small C programs beside
the benchmark then showed why: one host at a time lost half its core. One of them took a share of the core, and the other
recorded the hypervisor's pauses. This entry is about moving both into `epilog-bench` without changing what they measure.

## A real-time thread in Go

Both need a `SCHED_FIFO` thread that nothing of ordinary priority can delay, on a host with one core.

| Option | Outcome |
|---|---|
| A goroutine on a locked thread | Not built. After each sleep it must get a processor from the Go scheduler, and it stops for the collector. Those threads have ordinary priority, so the meter would record its own runtime as pauses. |
| A child process with the collector off | Not built. The runtime's monitor thread still wakes about 100 times a second to preempt it, and each host holds a second runtime. |
| Keep the C programs | Needs a C compiler and wrapper scripts, and the report does not see their output |
| **The whole loop as one blocking system call**, between `runtime.entersyscallblock` and `runtime.exitsyscall` | Chosen. The runtime ignores the thread. The loop may not allocate or grow its stack. The linker checks the stack, and the tests also pass with `-race`, `-cover` and `-N -l`. |

On a shared 32-core guest, with each pair pinned to one core:

| | C | Go |
|---|---|---|
| The meter's CPU time in 15 s, three pairs | 91, 88, 87 ms | 53, 41, 50 ms |
| Its wake-ups | 2,966 | 2,973 |
| CPU time taken at 60% for 8 s; slices | 4.780 s; 1,084 | 4.780 s; 1,083 |

The C meter also read `/proc/stat` every 2 s. The Go one reads it only where a window or a fault starts or ends.

On real one-core hosts, profiles of three replicas in each of ten runs gave the C meter 0.44-0.62% of the core and the Go
meter 0.36-0.65%. The report's figure for the benchmark's own cores now includes the meter, and rose by 0.01. That figure had
also counted the servers that a fault killed, as reaped children: 0.185 in a run whose profile showed 0.075. It no longer does.

The scenario lists each stolen-from replica with its start time, instead of drawing them from the seed. That keeps the
hosts and times of the earlier runs.

## The figures

- **The tenth-last replica** needs the ten latest arrivals of each transaction. Keeping them for each region, as the report
  kept the last, would take about 1 GB for a full run. The report now divides its work by transactions instead of by regions,
  and keeps the ten on the stack.
- **The floor** starts at the earliest time at which any voter can know of a commit, adds the path to each replica, and moves
  a time that falls into a pause to the pause's end. It omits the pauses of followers and relays, so it stays a lower bound.
  So does dropping the shortest pauses from a record that is too large.
- **CPU use between faults** omits exactly the fault. The catching up after it counts.

[One run](reports/slow-hosts-d8bb391.txt) of `slow-hosts` at d8bb391 used no C program. Counters that were sampled beside it
every 2 s show the three faults on each of the two stolen-from hosts that were examined: from about 20% busy to about 80%.
They give 38.8% for the median host without a fault and 31.0% between faults, and the report 38.4% and 30.5%. In the steal
window the p99 was 335 ms, the tenth-last replica's 212 and the floor's 131. The largest host record had 213,073 bytes.
`slow-hosts-long`, `small-hosts` and `full` were not part of this check.

## Two checks that could not fail

- A build that refused a whole burst passed, with an excellent p99 over no writes. Every window now has a least accepted
  share. It is never below the rated load's share, so a scenario file that names none is still checked.
- The fault test `overload` reported commit gaps that no log explained. The harness stops its workload, waits for the calls in
  flight and then writes once more, and it counted that idle time. The gap now ends when the workload stops, which also counts
  a stall that lasts until then. One run each, side by side: 1.43 s before and 0.07 s after.
