# 10,800 servers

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

## The run at full size

[Commit 98d3c72e](reports/dense-98d3c72e.txt), on 155 virtual machines for 193 core-hours: 5 voters, 901 replicas and 9,900 followers in six regions, at MTU 1500, 5% loss and the rated load.
The data was a tenth of the reference. The sites' hosts had no limit on their link, and sites that share a host bypass its loss. The hypervisor took 8% of the median host, and 55 to 71% of the worst.

**The run failed, and its report says VOID.** 230,355 of 444,988 commits reached some server after more than 3 s, and the 100 MB publication did not end.
Its 5,818 "wrong answers" are two faults of the benchmark, both since fixed. 1.4 billion reads were right.

- 5,817 nodes had one and the same final digest, with exactly 143,000 keys fewer than expected. The check had assumed that the interrupted publication committed.
- One scoped follower was still catching up while its 17 prefixes were scanned one by one. Its digest is exactly that of the first prefix at index 484,003 and the others at the final index.
  It had served index 483,606 just before.

### Where the time goes

The steady window, of 118,823 transactions. The limit counts only round trips: 40 ms until a voter in us-west knows of the commit, and 85 from there to singapore. Times are in ms from the scheduled send.

| Phase: typical (slowest 1%) | Half had finished | 90% | The last | Limit of each |
|---|---|---|---|---|
| The 5 voters serve it | 70 (93) | 81 (116) | 81 (116) | 50; 60; 60 |
| The 901 replicas | 133 (188) | 174 (303) | 1,596 (5,860) | 70; 125; 125 |
| All 10,801 servers | 135 (192) | 177 (319) | **3,592 (7,164)** | 70; 125; 125 |

Up to the 90%, the mean of 185 ms is 125 of round trips, 11 of waiting for the block to close, 9 at the voters, and 39 of relays, loss, computing and run queues. That is 1.5 times the limit.
The long tail is 3,217 ms, or 95% of the whole.

| Percent of the cores' time | Computing in servers | In the kernel for them, with sending | The benchmark | Waiting for the hypervisor | Waiting for the disk | Idle, waiting for a block | Time with a task on the run queue |
|---|---|---|---|---|---|---|---|
| Voters' hosts | 7 | 6 | 2 | 11 | 0.5 | 64 | 15 |
| Sites' hosts, mean | 32 | 19 | 4 | 12 | 0.3 | 36 | 52 |
| Host 113, last for 90% of the slowest commits | 34 | 20 | 3 | 43 | 0.3 | 11 | 81 |
| Host 78, last for the others | 32 | 22 | 3 | 55 | 0.3 | 4 | 87 |

The rows do not sum to 100: the voters' tunnel took 10 more, and a process's time includes some that the hypervisor took from it.

**The last ones were slower machines.** They had the same work as the others, and no fault. A host's 72 servers need half of its cores, so one that loses over two fifths falls behind until the hypervisor relents.
Host 112 lost 57 to 71% in the last three windows, fell over 30 s behind, and had not caught up at the end.

| Window | 90% of the servers: typical (slowest 1%), ms | The last | Commands |
|---|---|---|---|
| `status` | 171 (212) | 575 (1,279) | The first `status`: 0.74 s |
| `rollout` | 172 (259) | 865 (1,575) | 1,000 keys in two stages of 1 s: 16 s |
| `abort` | 174 (526) | 2,155 (5,043) | 10,000 keys to their stage: 18 s. The abort with `--wait`: 1.6 s |
| `publication` | 179 (323) | 1,977 (32,319) | 100 MB: not done after 116 s, which include the leader kill |
| `leader-kill` | 191 (962) | 30,833 (39,112) | Writes resumed after 739 ms |
| `churn` | 194 (252) | Never | A restarted replica or follower was current after 1.4 s at the median, and an emptied full follower after 3.4 |

There was no election but the planned one, and no node was declared dead. All 1,800 join tokens were created within the 75 s of the start.

### What stands in the way

1. **A server cannot move its work elsewhere,** since the promise is its own copy. So only less work for each server shortens this tail. A follower takes 0.058 cores here, against [a roofline of 0.011](follower-cpu.md).
   At 0.03 these hosts would be a third busy, and would bear a loss of 60%. A checkpoint is the largest part that a follower could skip, by copying its upstream's chunks; that is not built.
2. **A publication waits for whichever site lags, and among 900 some site always does.** The command had waited for at least five different replicas by the time it had sent 12 MB; the record cuts its output there.
   While a site lags, staging gets only what the rated load leaves of the guaranteed rate. That this was so throughout is an inference: the benchmark does not record the leader's admission. It is not fixed.

## The second run

### Questions

The admission window has been replaced since, and neither question can be answered on one machine, which has no slowest of 900 sites and no hypervisor that treats hosts differently.

1. Do the rollout, the abort and the 100 MB publication now end at 900 sites?
2. Does the tail stay within 3 s once a host has the slack to bear the hypervisor's share?

By the first run, a site needs 0.68 cores. Six sites left a host able to lose 45% of its eight cores, five would leave 55%, and four 63%. The worst host of its steady window lost 55%.
So the smallest cluster that answers the second question has 225 hosts with four sites each. The abort's window grows from 20 to 35 s and the publication's from 40 to 120 s, so that each step can end before the next.
The leader's admission is sampled once a second. One such host and five voters rehearsed the whole plan on one machine, and passed.
