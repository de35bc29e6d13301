# Vouched voters elected no leader if none had a Raft log

**Found by** an independent tester (a model).

**How it showed.** Three of five voters kept their stores and witnesses but lost `raft/`, and the others were gone. After a vouch for all three, no leader was elected, although the manual said to vouch until one is. Nothing was lost.

**Cause.** A vouched voter without a log took its Raft ID and the member list from a peer's log. A store records the members' names, but no ID, Raft index or term.

**Fix.** Once a majority is vouched and no reachable voter has reported a log for ten seconds, the voter with the newest store starts one with the members that it records. That log is like one
from an old machine image, so it can only end in a new history, which fences the voters that return. Voters without any data still wait.

**Failed attempts.** The first version failed 19 of 300 seeds, in which voters returned with the old log:

- Its snapshot had the index and term of a cluster's founding, so Raft appended the old log's entries to it. It now has an index that no log has in that term.
- A new log that had seen an election outranked the old one but lacked its member list, so neither side could lead. Its voter now discards it.
- A voter discarded its log for a newer member list just after it had acknowledged the branch, which left the new history without a majority. It now waits for the outcome.

The code of the last two also runs after a vouch for an old machine image.

**Cost.** A vouched majority without logs no longer waits for a voter that is only down, so it loses the writes that only that voter holds, like any other vouch.

**Tests.** `TestVouchedVotersElectWithoutAnyRaftLog`, `TestRandomFaultsWhileALogIsRecreated`, `TestVoterKeepsAnAcknowledgedBranchBesideANewerMemberList`, and on real processes `TestVouchResumesWritesWithoutAnyRaftLog`.
