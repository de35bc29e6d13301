# A site on which no snapshot fitted reported no disk problem

**Found by** an independent tester (a model).

**How it showed.** A new site had a volume of 1.25 GB for 1.4 GB of data. It stayed at "catching up (searching)", which suggests a network problem, and no disk alert fired.

**Cause.** The refusal was only logged. `EpilogDiskSpaceLow` compares the free space with the node's own checkpoint, which an empty node lacks.

**Fix.** The refusal is the node's disk error, so `status` names it and `EpilogDiskFailing` fires. It ends when a snapshot fits, when the store advances, or a minute after the last attempt.

**Tests.** `TestSnapshotShortageIsReportedUntilItEnds` and `TestSnapshotTakesTheSpaceOfObsoleteFiles`.
