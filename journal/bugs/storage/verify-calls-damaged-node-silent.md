# Verify called a damaged node silent

**Found by** an independent tester (a model). A node that no peer could repair was reported as "no response".

**Cause.** Its error had no code, which a caller takes for a failure of the path. It was asked three times, and each waited 30 s for a repair.

**Fix.** The error is `not_ready`, so the first answer counts.

**Test.** `TestDamageThatIsNotRepairedIsAnAnswer`.
