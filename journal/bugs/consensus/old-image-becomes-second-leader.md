# An old machine image became a second leader

An independent tester (a model) found it. A cluster grew from one voter to five, and the first voter was then restored from an earlier image. Two voters led one term, and 625 acknowledged writes were lost.

**Cause.** The image listed one member, so the voter had asked all of its peers at once, and was a majority by itself. When the others' probes later brought the newer member list, it stored that list and kept leading.

**Fix.** `checkPeerConfiguration` compares each probe's committed list with the log. An only voter whose log lacks it has proof of a rollback, and rejoins. Any other voter steps down and does not campaign. A voter that knows of at most two members waits for such a probe at each start, because two images may be rolled back together.

**Rejected.** Revoking every leader that lacks a newer list would also hit a leader that was merely paused during a member change, and each needless rejoin costs one tolerated failure. Refusing every campaign without that entry would block vouching, after which no log may hold it.

**The first fix was incomplete.** The new scenario `old-image` shrinks the cluster, takes the image, and adds the same names again. It lost 13,492 writes: the image had those names as removed, and refused their probes. A voter now accepts, only while it verifies its disk, a removed name whose certificate is newer than the removal.

A tester then removed the first voter before it returned from its image. Nobody probes a removed voter, so it led again, and 525 writes were lost. Its revocation now records its address, and the leader sends it the member list five times a second. That notice had held only one member, which a current voter at that address would have taken for its own removal, so it now holds all.

**What cannot be fixed.** If no current voter reaches the image within a second of its start, it cannot tell itself from a healthy single voter that restarted. It leads until a probe arrives. If every current voter has a name that the image has as removed, it refuses that later probe too, unless a certificate [records the return](readded-voter-refused-by-outdated-node.md). A voter that an earlier release removed has no recorded address.

**Tests.** `TestOldImageOfSmallerClusterDoesNotLead`, `TestOldImageStopsLeadingOnceItHearsTheCurrentVoters`, `TestOldImageOfARemovedVoterDoesNotLead`, `old-image`.

**Cost.** A cluster of one or two voters elects 1 s later after a restart. The leader sends handshakes to each removed voter's address for good.
