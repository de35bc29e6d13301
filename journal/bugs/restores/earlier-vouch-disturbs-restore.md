# An earlier vouch kept restored voters from forming a cluster

**Found by** a developer, with a test in virtual time.

**How it showed.** An emptied voter was vouched for, and ran while three others were restored. In 198 of 200 runs they elected no leader, or started a further history
with the vouched voter, after restored voters had stopped voting. No data was lost.

**Cause.** The vouched voter took the member list from the first founder, and started an empty log. Its term told the slower founders that the cluster had formed without them.

**Fix.** A vouched voter starts an empty log only once a peer reports an election in that history.

**Cost.** A vouch no longer helps a cluster that has never had an election. Found or restore it again.

**Test.** `TestEarlierVouchDoesNotDisturbRestoredVoters` failed without the fix.
