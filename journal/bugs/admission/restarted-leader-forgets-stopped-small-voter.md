# Restarted voters forgot the memory limit of a stopped one

**Found by** an independent tester (a model).

**How it showed.** A voter of 192 MiB was stopped, and the two others were reloaded. An import of 45,000 long keys then committed, and killed the small voter at each of its next starts.

**Cause.** [The polled limits](../../smallest-voter.md) were only in memory.

**Fix.** Each voter keeps them in `voter-memory.json`, and starts with them. A record in the log would also reach a voter that has never met the stopped one, but would need a new table.

**Cost.** One small file is written when a limit or the membership changes. A failure to write it is only logged.

**Test.** `TestLimitOfASilentVoterOutlastsARestart`.
