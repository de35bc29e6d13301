# Member changes were unsafe beside voters of the second release

The [review of promotions](promotion-commit.md) had left this open. Such a voter proposes no barrier as the leader, and sends too low a commit index as the source of a fetch. The first can leave nobody electable, and the second can commit two entries at one index.

**Fix.** The node that takes a member change refuses it while a voter that would stay announces that release's protocol version. The check is at that node, because the leader may be the old voter. Removing the old voter itself is allowed.

**What remains.** A voter that rejoins by itself under such a leader still causes a member change, which no newer node can prevent.

**Test.** `TestMemberChangeIsRefusedBesideAVoterOfTheSecondRelease`, with a stand-in for the fleet's poll.

**Cost.** A member change first polls the voters.
