# A starved replica made large transactions slow, and healthy sites were blamed

**Found by** the [run of 10,800 servers](../../dense-fleet.md), and on one machine by an independent tester (a model).

**How it showed.** One of four replicas had a tenth of the CPU that it needs, and had stopped counting. An `apply` of 50 MB still took 60 s instead of 4.5, and the leader named two sites that were 0.13 s behind.

**Cause.** A recipient dates a lag report when it handles it, so the wait in its own socket or link passes for the sender's lag. A replica that did not count kept forwarding and acknowledging its children's reports,
and the earlier of the two parents' values wins.

**Fix.** A replica that does not count, for any reason, forwards and acknowledges no report. Its children have a second parent, and the relay if neither counts. It still acknowledges withdrawals,
because no replica counts during an election, and the whole fleet would start to relay.

Relayed reports are unchanged. They go to the peer that gave the newest confirmation, so a delay on that path is the sender's own staleness.

**Not chosen.** The kernel's receive time does not cover the queue of a full link. Taking the later of two parents' values would hide a child that reaches only one of them.

**Cost.** If both parents stop counting at once, the leader hears nothing of their subtree for up to 1.5 s. While a slow parent still counts, the leader waits for it anyway, but may name one of its children.

**Tests.** `TestStarvedParentDoesNotAddToTheLagOfItsChild` was an expected failure. `TestLeaderLearnsOfEverySlowReplicaBelowParentsThatDoNotCount` guards the relay.
