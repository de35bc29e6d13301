# The vouch of an empty only voter ignored its follower

**Found by** an independent tester (a model).

**How it showed.** The only voter lost its disk and was vouched for. Its full follower had the whole log, but no write succeeded.

**Cause.** A node took a follower's blocks only after another voter's poll, or while it led. An only voter gets no poll, and cannot lead without a state.

**Fix.** A vouched voter takes them whenever it lacks a state. Its search can thus be old when it begins to lead, so any advance of its log now renews the time for which an announcement counts. Before, only an offered block did.

**Cost.** None.

**Tests.** `TestVouchOfAnEmptyOnlyVoterContinuesFromItsFollower` and `TestAnnouncementHoldsALongSearchOnceAStateHasArrived`.
