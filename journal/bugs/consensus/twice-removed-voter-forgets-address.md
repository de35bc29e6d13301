# An old image of a voter that was removed twice kept leading

**Found by** a developer (a model), as a lead.

**How it showed.** A voter was imaged while it was the only one, and removed. Its name was added at another address and removed again. The image then started at the first address, and
did not learn of its removal, so it was a [second leader](old-image-becomes-second-leader.md).

**Cause.** A revocation held one `FormerAddress`, which the second removal overwrote.

**Fix.** It keeps every earlier address in `EarlierAddresses`, also through a restore, and the leader notifies each.

**Cost.** The leader sends to one more address for each such move. A restore plan lists the addresses, so a plan from before this fix that has any must be created again.
The Go client's `Revocation` is no longer comparable with `==`.

**Tests.** `TestOldImageOfATwiceRemovedVoterDoesNotLead` failed without the fix, on real processes. `TestPlanKeepsTheAddressOfARemovedVoter` covers the restore.
