# Member changes were unsafe beside voters of the second release

The [review of promotions](../../promotion-commit.md) had left this open. Such a voter proposes no barrier as the leader, and sends too low a commit index as the source of a fetch. The first can leave nobody electable, and the second can commit two entries at one index.

**Fix.** The node that takes a member change refuses it while a voter that would stay announces that release's protocol version. The check is at that node, because the leader may be the old voter. Removing the old voter itself is allowed.

**An unreachable voter passed as upgraded.** The first fix asked only the node's own sessions, which a restart forgets. Counting an unknown voter as old would have refused member changes and guards whenever a voter was down. Now the leader keeps each voter's protocol version in the log's record of the voters. A voter passes only if the record or a session knows it, and neither has the old version.

- The versions are part of that record, and no table of their own, because an older leader rewrites the record without them. So they cannot outlast a downgrade of all voters.
- A voter that is added has the leader's version until its first session, which precedes its promotion. Otherwise a learner that is not started yet would block the next change.
- A voter that is unreachable and unknown may leave beside another such voter. With the strict rule, two voters that were lost before the upgrade could never be replaced.

**What remains.** In that last case the other lost voter may be of the second release, and return during the change. A voter that rejoins by itself under an old leader still causes a member change, which no newer node can prevent.

**Tests.** `TestMemberChangeIsRefusedBesideAVoterOfTheSecondRelease`, `TestVoterOfUnknownReleaseDoesNotPassAsUpgraded`, `TestOnlyVotersOfUnknownReleaseCanLeaveWhileOneIsUnreachable`, `TestProtocolVersionsOutlastTheLeader` and `TestDeadVoterStaysUpgradedAfterARestart`.

**Cost.** A member change first polls the voters. A voter that has been down since before the upgrade, a restore or the founding must be started or replaced before any other member change.
