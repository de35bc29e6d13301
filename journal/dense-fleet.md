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

## The first run at full size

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

### Result

[Commit 39ab78b5](reports/dense-39ab78b5.txt), on 230 virtual machines for 409 core-hours, with the first run's data, load and network. **The run failed, its report says VOID, and both answers are no.**
106,011 of 633,293 commits reached some server after more than 3 s. 2.0 billion reads were right.

Host 184, in japan, had not written its record 90 s after the plan's end, when the records were collected. So **the figures omit its 48 servers, which were probably the slowest.**
Its steal is unknown; `--wait` called one of its replicas unreachable and another 4.6 s stale. The report is unchanged, but for that host's address.

Times are in ms from the scheduled send, as typical (slowest 1%). Steal is that of the sites' hosts, in percent.

| Window | Half of the servers | 90% | The last | Commits later than 3 s | Steal: median (maximum) | Hosts above 50 |
|---|---|---|---|---|---|---|
| `steady` | 153 (385) | 198 (456) | **2,540 (5,640)** | 43,255 | 10 (72) | 14 |
| `status` | 162 (539) | 206 (596) | 1,579 (4,332) | 3,483 | 11 (76) | 22 |
| `rollout` | 141 (279) | 182 (389) | 669 (2,362) | 29 | 10 (67) | 19 |
| `abort` | 131 (250) | 174 (307) | 699 (3,030) | 586 | 12 (66) | 14 |
| `publication` | 151 (636) | 194 (912) | 1,264 (6,835) | 58,492 | 10 (62) | 6 |
| `leader-kill` | 182 (840) | 215 (881) | 795 (1,801) | 0 | 5 (63) | 10 |
| `churn` | 174 (499) | 216 (589) | 989 (2,797) | 166 | 11 (62) | 16 |

**The tail.** The servers and the benchmark needed 36% of a host, as planned. But the hypervisor took 72 and 64% from the two hosts that were last in `steady`, against 43 and 55% in the first run.
I had assumed that the worst share would stay the same. The report attributes all of the slowest 1% to it. The slack did help: no recorded server that was eligible fell more than 11 s behind, where the first run had a host that never caught up.
The leader's host lost 44% in `steady`, and a commit took 439 ms at p99 instead of 103. That is most of why the figures for half and 90% are worse than before.

| Step | Time in the run, s | Outcome |
|---|---|---|
| `status` | 155 to 158 | 3.2 s, against a target of 2 |
| Rollout of 1,000 keys | 165 to 244 | It passed both stages, and finished after about 18 s. `--wait` then exited with code 9 after its minute, naming two replicas of host 184 |
| 10,000 keys to 511 sites | 244 to 321 | Committed after about 17 s. `--wait` again exited with code 9. The benchmark stops an operation at a failed step, so **the abort never ran** |
| 100 MB | 325 to 427 | **Not done.** 20 MB were staged at the leader kill. The staging began again at 403 s, when the leadership returned to the first voter, and had 1.3 MB when the load ended 11 s later |
| Leader kill | 352 | Writes resumed after 769 ms |
| Servers that return | 367 to 415 | Current after a median of 1.5 s for a replica, 1.2 for a follower and 1.6 for an emptied one. The last took 16.5 s |

The two failed waits used up the longer windows, so the publication again met the leader kill. At its 0.9 MB/s it would have needed about all of its 120 s.
The longest write gap was 1.2 s, in `publication`, without an election. No node was declared dead.

### The 5,421 "wrong answers"

They are a fault of the benchmark, which is not fixed: its final check expects one state everywhere, but the rollout that was never aborted stayed at its sites.
A separate program grouped the final digests of all 10,758 recorded nodes by the selectors, `region=singapore` or `percent=50`. All were at index 674,854, and there were exactly four digests:

| Nodes | Not selected | Selected |
|---|---|---|
| With all keys | 2,535, with 399,408 keys | 3,295, with 408,408 |
| Scoped | 2,126, with 10,391 keys | 2,802, with 19,391 |

The report accepted one digest of each row against the history. The other differs from it by exactly the digest of the 10,000 keys less that of the 1,000 that they replace. So each node had what its site should have, and none had a part of the publication.

### A starved replica makes its children look slow

From 95 to 350 s, the leader's limit was at its floor in 75 of 236 samples. I compared the site that each sample names with that site's own record:

| The named site | Samples |
|---|---|
| Had been 3 s or more behind | 9 |
| Is on host 184 | 18 |
| Had been at most 0.6 s behind, but was reported with 1.7 to 9.2 s | **48** |

Those 48 name 14 sites on 11 hosts. In [the tree of lag reports](../internal/replication/lag/doc.go), **all 14 are children of replica-720, on host 184.**
A recipient continues a report's log time from when it handles the datagram, so any wait at the recipient counts as the sender's lag. The leader stops waiting for a replica that cannot carry the guaranteed rate,
but that replica still passes on its children's reports, and the earlier log time wins over the one that their other parent reports. So one starved replica can keep large transactions at the floor for as long as it is starved.
That the datagrams waited on that host is an inference, since its record is missing.

This is a [known issue](../docs/known-issues.md). A replica that does not count could stop passing on reports and acknowledging them: its children have a second parent, and the relay if both fail.
That would not have made the publication fast, because sites that really lagged limited it too.

### What a third run needs

- Hosts with a bounded steal. More slack on these did not buy a tail within 3 s, and 300 ms is out of their reach: the hosts' pauses alone raise the floor to 166 ms at p99, and half of the servers needed 385.
- A benchmark that aborts the rollout after a failed `--wait`, and a final check that knows each site's selectors.
