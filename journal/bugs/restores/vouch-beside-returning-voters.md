# A vouch never finished after a lost voter had returned

**Found by** the simulator, in one of 10,000 seeds (467 at 4fef869). The second cause came from reading the code.

**How it showed.** A vouched leader was elected, and then a lost voter returned with its disk. Another voter fetched its log. The leader stayed, but no history
started in the following minute. No answer was wrong.

**Cause.** Those two counted entries as committed that the leader lacked. Raft never replaces such an entry, so they could acknowledge nothing. They still answered
heartbeats, so the leader kept its majority.

The leader could also reuse a term of the lost voters, if those had held an election and their witnesses were lost too. A returning voter's entries then passed for the
leader's, and it could count as a holder of the first block that it lacked. The simulator never showed that, because its lost voters kept their witnesses.

**Fix.** The leader tells such a follower which entry it lacks, and the follower continues with an empty log. Its committed blocks have reached its store and gossip
before that. A vouched candidate skips 100 terms. Half of the simulator's lost voters now lose their witnesses.

Stepping down was rejected by reasoning: the leader's last entry has the higher term, so it wins again.

**Cost.** A survivor that learns of the vouch from a vote campaigns again, which takes two more round trips. The term jumps by 100.

**Tests.** `TestVouchedLeaderReplacesCommittedEntries` and `TestVouchedLeaderReusesNoTermOfTheLostVoters`. The simulator's count of synced copies now looks for a block at the
end of an entry, because [the members](vouch-with-outdated-members.md) precede a branch's first one.
