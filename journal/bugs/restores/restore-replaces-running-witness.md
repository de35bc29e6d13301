# `restore` into another directory replaced a running voter's witness

Found by an independent tester (a model).

`restore` with a running voter's configuration and another `--data-dir` succeeded without a question. After a restart, that voter did not vote without a vouch.

**Cause.** Only the data directory was locked, and the witness is outside it.

**Fix.** A voter locks a file beside its witness, and `restore`, `member vouch` and `member found` take the same lock. The witness cannot hold it, because it is replaced by renaming.

A wrong `--data-dir` for a stopped voter still replaces its witness: that looks the same as a restore onto a new disk.

**Cost.** One empty file beside the witness.

**Test.** `TestRestoreRefusesTheWitnessOfARunningVoter`.
