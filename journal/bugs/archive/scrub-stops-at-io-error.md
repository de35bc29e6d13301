# One unreadable object stopped the verification of the others

Found by an independent tester (a model).

**How it showed.** By reading the code: after `EIO` a scrubber retried the same part for ever. Also, no test failed if `Run` did not scrub, and a seeded test began its scrub at an unseeded object.

**Cause.** Only a wrong checksum or a missing object counted as damage.

**Fix.** Both scrubbers count the eighth consecutive `EIO` as damage. Each attempt follows a successful listing, so an outage of the volume does not count.

**Cost.** A network volume that lists but cannot read for two minutes gets false gaps. Other lasting errors still stop a scrubber, with `EpilogArchiveTaskFailing`.

**Test.** `TestScrubContinuesAfterAnUnreadableObject`, `TestUnreadableChunkOfTheNewestCheckpointIsDamage`, `TestRunScrubsOlderObjects`.
