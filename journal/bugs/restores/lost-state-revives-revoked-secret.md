# Naming a lost state in a restore plan revived a revoked secret

**Found by** an independent tester (a model).

**How it showed.** A secret from after the backup survived one restore, and was then revoked with `token rotate --grace 0`. A second plan read the newest state and the lost one. The secret was valid again.

**Cause.** The plan took the secrets of all later states, and counted one as revoked only if the backup had it.

**Fix.** A secret also counts as revoked if a state lacks it and has a newer one.

**Cost.** If two histories have each rotated the token, only the later secret remains, also where neither knew the other's. The plan names the token under `Newer secrets`.

**Test.** `TestSecretThatALaterStateHasReplacedStaysRevoked`.
