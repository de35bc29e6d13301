# The check of a rotation ignored followers

**Found by** an independent tester (a model). `cert check` passed while a follower's `--cluster-ca` had only the old authority, and the next stage cut it off.

**Cause.** A follower reported nothing about its authorities.

**Fix.** It reports their fingerprint in the field that other nodes use for their certificates, so no encoding changes. The command compares that with the deployment's `ca.pem`. A follower of 40c47cac reports none, and passes.
The first version of the fix made the check pass for an unreachable node, and fail for a site without followers; existing tests showed that.

**Test.** `TestCertCheckCoversTheAuthoritiesOfFollowers`.
