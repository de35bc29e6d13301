# Member changes were unsafe beside voters of the second release

The [review of promotions](promotion-commit.md) had left this open. Such a voter proposes no barrier as the leader, and sends too low a commit index as the source of a fetch. The first can leave nobody electable, and the second can commit two entries at one index.

**Fix.** The node that takes a member change refuses it while a voter that would stay announces that release's protocol version. The check is at that node, because the leader may be the old voter. Removing the old voter itself is allowed.

**What remains.** A voter that rejoins by itself under such a leader still causes a member change, which no newer node can prevent. And a voter with which the asked node has had no session since its start passes as upgraded. Counting it as old would refuse member changes and guards whenever a voter is down, in every cluster. A record of the voters' releases in the log would close the gap; it was not attempted. `TestVoterOfUnknownReleaseDoesNotPassAsUpgraded` is expected to fail.

**Test.** `TestMemberChangeIsRefusedBesideAVoterOfTheSecondRelease`, with a stand-in for the fleet's poll.

**Cost.** A member change first polls the voters.
