# An owner's token displaced the administration's audit

**Found by** an independent tester (a model). A hundred transactions of 200 freezes removed every earlier entry about tokens, sites and certificates, and the owner's own removal of a guard.

**Cause.** A class was chosen by the action alone, and evicted by bytes. One entry can take as much as a thousand typical ones.

**Fix.** The leader puts no entry of another token in the administration's class. Its changes of guards and freezes have a class of their own, and so have its entries over 2 KiB.
A queue for each author was rejected: it has no bound in all, and an author would still erase its own earlier entries. Such a token can still displace older entries of the shared classes with 8,000 or more commits, which `audit` reports.

**Cost.** Up to 32 MiB more on each node. 40c47cac does not list the new classes.

**Test.** `TestOwnerDisplacesNoOrdinaryAuditEntryWithLargeOnes`.
