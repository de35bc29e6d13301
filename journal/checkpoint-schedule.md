# Checkpoints and the fleet's tail

## Problem

The first ten minutes on 1,009 replicas had p50 259 ms and p99 718. We joined each replica's progress record with the
checkpoint times in its log, and took the slowest replica of each half second in which it was over 400 ms behind the leader.
There were 154 such intervals in 1,200.

| Checkpoints running on that replica's host | Share of the slow intervals | Share of all host time |
|---|---|---|
| 0 | 27% | 83% |
| 1 to 3 | 25% | 14% |
| 4 to 6 | 48% | 3% |

Jitter should have made four at once rare. It was 150 s, but ended when the delta reached 1.5 times its limit, which took 60 s
with that data. Every replica has the same delta, so 60% of the fleet started at one instant, and unpaced. The safety valve
had synchronized the fleet. Two hosts account for 63 of the intervals, many without any checkpoint.

## Change

- The growth of the delta is now a second clock instead of a switch. A node draws its position between 1 and 1.25 times the
  limit, and each chunk written earns it more room, up to another half. Under any write rate the fleet's work is spread, and
  the delta stays under 1.75 times its limit if the disk keeps up.
- The least limits were 256 MiB of files and 64 MiB of memory, so a 300 MB store was rewritten every two minutes. They are now
  the limits of a 3 GB store, 1.5 GiB and 192 MiB. The price is about 1.2 GB more disk for a small store under heavy writes.
- Pacing was 48 MiB/s for any size. It is now 75 s for the whole base, and at least 8 MiB/s.

Not adopted: a low scheduling priority for the checkpoint's thread. The collector must stop that thread too, so on a busy host
it would stall every goroutine.

Not needed: moving the two `pwrite` calls off the apply path. In a run that logged every Apply over 25 ms, the slowest spent
under a millisecond to 76 ms in them, out of 87 to 151 ms, on four of the eleven hosts. We read that as waiting for a CPU
in any part of Apply.

## Result

On 67 replicas, six to a host, with the jitter cut to 30 s so that most of a host's checkpoints overlap, p99 was 301 ms against 216
without a checkpoint. [full-fleet-second-run.md](full-fleet-second-run.md) has the fleet's figure, which includes other changes.
