# A voter that was added again stayed revoked if the leader's clock was ahead

**Found by** an independent tester (a model), with a leader 20 s ahead.

**How it showed.** `member remove` and `member add` both succeeded, but every peer refused the new certificate for good.

**Cause.** The leader dates a removal's revocation by its own clock, and `member add` dates the certificate by that of the operator's host. Nothing compared the two.

**Fix.** `member add` and `member replace` read the revocations, and wait up to a minute for their host's clock to pass the one that applies. Beyond that they refuse, and change nothing.

The opposite error had a worse effect. Under a leader whose clock was behind, a recent certificate escaped the revocation. It became valid again with `member add` if the operator had deleted the old bundle, because only a bundle showed that the name had been used. Now a revocation shows it too.

A certificate that is dated ahead would need no wait, but a renewal soon afterwards would then be older than the revocation. Lowering the revocation would not last, because a restore keeps the later of two.

**Test.** `TestAddedVoterGetsACertificateFromAfterItsRevocation`.

**Cost.** A new request, `GET /v1/revocations`. At a node of an older release the commands cannot check.
