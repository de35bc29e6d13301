# A moved voter stayed a learner, or never voted again

**Found by** an independent tester (a model).

**How it showed.** In four ways, after which the next failure stopped all writes:

1. A voter with a copied or empty data directory and a new address stayed a learner at the old one.
2. After the only voter had moved, an added voter answered to its old address, and stayed a learner.
3. A clone took a voter's place during a restart, and was deleted. The original never voted again.
4. A moved voter that was rebuilt from its bundle, at its first address, never rejoined.

**Cause.** The locator left out learners (1), and an only voter did not log its own address (2). A voter announced its address only if its own Raft log or bundle had another one, and
it cannot update those while no leader reaches it (3 and 4).

**Fix.** The leader logs a learner's new address as soon as it has found it; a learner has no vote, so that needs no agreement. An only voter logs its address. A voter that hears no
leader for 2 s announces its address to the voters, at their addresses in Raft's list and in the roster.

**Cost.** Without a leader, each voter makes one call a second to each other voter.

**Tests.** `TestEmptiedVoterMovesAndReturnsToItsFirstAddress` and `TestSiteWritesAfterTheOnlyVoterChangesItsAddress` on real processes, `TestLearnerMovesWhileAVoterIsDown` and `TestVoterWithAnOutdatedLogAnnouncesItsAddress`.
