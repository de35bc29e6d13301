# After a restore, the first leader could retire the only voter that acknowledged its log

**Found by** the simulator, with seed 3531. The fix of [a late founder](late-founder-is-listed.md) caused it; no release has it.

**How it showed.** Three voters started from a restore. One lost packets in bursts, and another started too late to found the cluster. No block ever committed, and both asked for a vouch.

**Cause.** The leader took the first for absent, since it had no recent probe response, although that voter had just acknowledged its entry.
It counted the second toward the remaining majority by a probe response, although that one had no Raft log and was about to revoke its ID.

**Fix.** A voter that sends Raft responses is not absent, and only such voters count toward the remaining majority.

**Test.** `TestFirstLeaderKeepsAMajorityOfVotersWithARaftLog` failed without the fix. It was not shown on separate processes.
