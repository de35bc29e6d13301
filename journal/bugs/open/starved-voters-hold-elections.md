# Voters that are all starved hold elections

**Found by** a developer (a model), when [400 replicas started on the voters' cores](../../control-plane-cost.md#400-replicas-on-eight-cores).

**How it shows.** Five voters with a quota of 0.02 cores each, and 100 writes a second, ended 4, 5 and 4 leaderships in three runs of 45 s. The reasons were a silent majority, a higher term, better links at another voter, and a stopped sequencer.

**Cause,** from reading. The timeouts grow with the delay of a voter's ticks. But its messages wait far longer than its ticks, behind clients and gossip, since goroutines have no priorities.

**Attempt.** A starved voter used the longest margin of 2 s at once, and two unstable voters did not compare their links. Three runs then ended 2, 5 and 5 leaderships, so that was removed.

**Untried.** A starved voter could stop serving clients and peers until Raft's messages are timely again. Longer timeouts alone would also delay the replacement of a dead leader.
