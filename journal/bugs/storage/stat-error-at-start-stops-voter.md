# One failed stat at a voter's start stopped it voting until a restart

An independent tester (a model) found it. After one `EIO` from `statx` of `raft/identity`, a voter took its disk for a copy. After one from `stat` of its witness directory, it took its witness for missing. If the majority needed that voter, writes were refused until its restart.

**Cause.** `readFileIdentity` treated every error as a file system without birth times, and `GetWitnessPath` every error as an absent directory.

**Fix.** Both return the error, so the node repeats its start, and `vouch`, `found` and `restore` fail. A `statx` that the kernel lacks or a seccomp filter denies still means no birth time. Each command resolves the witness path once.

**Test.** `TestOpenReturnsTheErrorOfAFailedStat`.
