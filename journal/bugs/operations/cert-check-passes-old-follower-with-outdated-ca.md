# `cert check` passed a follower of 40c47cac with an outdated authority

**Found by** an independent tester (a model).

**How it showed.** The check passed after `rotate-ca prepare`, and `activate` then cut that follower off.

**Cause.** An empty fingerprint stood for a follower without `--cluster-ca`, and 40c47cac always reports an empty one.

**Fix.** A follower without that setting reports `none`. An empty fingerprint fails the check.

**Cost.** The check fails until every follower is upgraded, or its site is in maintenance.

**Test.** `TestFollowerWithoutAFingerprintIsNotConfirmed`.
