# A vouch lost a revocation that only a follower held

**Found by** an independent tester (a model).

**How it showed.** The revoked token worked again, although a running full follower had its receipt.

**Cause.** Only voters and replicas saved and sent receipts.

**Fix.** That code belongs to every kind of node. A follower sends each lost receipt to its upstream, which passes it on. The leader verifies its signature, so the follower needs no further right.

**Cost.** A full follower reserves 2 MiB. An upstream of 40c47cac refuses the method, and the follower raises the alarm. A scoped follower has no receipts.

**Test.** `TestFollowerTakesTheHistoryOfAVouch` now also loses a revocation.
