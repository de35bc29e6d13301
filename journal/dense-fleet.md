# 10,800 servers on 100 machines

## Questions

One 32-core machine saturates at 264 servers (`sites`), and its p99 of 689 ms then shows the shared cores, not the design. So two questions need more machines.

1. Three hosts of eight cores: do nine sites of 12 servers fit on one such host, in CPU and memory? If not, the large run would measure only saturation.
2. 105 hosts: when does the last of 10,800 servers have a change, and why is it last? Do `status`, a rollout, an abort, a 100 MB publication, a leader kill and restarts work at that size?

## Trials

Both ran on virtual machines with eight AMD EPYC cores and 32 GiB, nine sites to a host, at MTU 1500 and 5% loss. Both **failed**, and neither gave a wrong answer.

| | Three hosts, with the voters and the writer on them | [Six hosts, and five for the voters](reports/dense-six-hosts.txt) |
|---|---|---|
| Commit | 188dd0f6 | cb91dbb1 |
| Hosts busy in `steady`, median (maximum) | 66% (75) | 66% (87, of which the hypervisor took 21) |
| Cores of a follower; a scoped one; their upstream | 0.048; 0.020; 0.133 | 0.054; 0.023; 0.143 |
| `steady`, last follower: p50; p99 | 111 ms; 3.8 s, in three regions | 225 ms; 2.0 s |
| 100 MB | Not done after 110 s | 88 s |

What they showed:

- **The first trial measured its own set-up.** `GOMAXPROCS=2` also bound the writer and the leader, whose host had 108 other servers. Commits took 3.9 s at p99, and their spread 109 ms.
- **All 59 full nodes of a host wrote their checkpoint in the same second,** which took every core for 5 to 10 s of each minute. A checkpoint is now [spread over its interval](large-checkpoints.md).
- **A publication starved.** Staging used only the CPU that the busiest site had to spare, which was none. It now has a [least rate](bodies.md).
- **48 distant followers never got a token.** A creation was conditional on the whole table of tokens, so a site 220 ms from the leader lost every attempt while nearer sites created theirs.
  It is now conditional on its secret and on a record for its name. A check at the leader would need no such record, but would decode every token in the leader's loop; that was not built.
- **Nine sites do not fit.** Their servers need 5.3 of the 8 cores, a third of it in the kernel, and a 7 MB rollout doubles the user time for 15 s. The host that lost a fifth of its time fell 7 s behind.
  Among 100 hosts there is always such a one, so the large run uses 150 hosts with six sites each.
