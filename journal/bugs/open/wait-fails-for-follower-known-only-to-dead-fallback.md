# A follower that has moved stays registered at a dead fallback

**Found by** an independent tester (a model). **Not fixed yet.**

**Regression** (3459b4d1), minor: it fails safe. Promise: sites.md says that a registration ends at SIGTERM if an upstream hears it.

**Steps.** A follower with an administrator's token lists replica-1 and replica-2. Kill replica-2, stop the follower cleanly, and restart replica-1. `override put --only site=replica-1 --wait` exits with 9: "expires in 5m0s". 40c47cac passes.
With `--move`, the running follower gets a join token of a third site instead, and nothing restarts. The wait fails too (so does that of 40c47cac); it passes while replica-2 is up.

**Cause.** The census now takes guests from the voters' copy of the dead host's registry. replica-1's record of the departure does not survive its restart. After a move, the live entry of that instance is not among those merged.

**Untried fix.** Keep departures and moves in the registry's file until their timeout, and let them cancel a copied entry of the same instance.

**Test.** The reproducer `wait-fails-for-follower-known-only-to-dead-fallback`, which is expected to fail.
