# A lack of file descriptors at a start counted as damage to the Raft log

An independent tester (a model) found it. One `ENFILE` or `ENOMEM` from opening `raft/marker` or a WAL segment made a voter report a damaged log and advise a vouch. If the majority needed that voter, writes were refused until its restart.

**Cause.** `readState` counted nearly every error as damage, and `rereadLog` repeated the read only after `EIO`.

**Fix.** An error that says nothing about the file (`fsutil.IsUnavailable`) fails the start, and the node repeats that every second, whichever file it was. After any other failed system call, except on a missing file, the voter reads its log again until it has rejoined.

**Rejected.** Failing the start after every failed call. A voter with a lasting `EIO` or `EUCLEAN` on its log would then never repair itself.

**Test.** `TestFailedCallLeavesTheLogToBeReadAgain`.

**Cost.** A node whose limit on open files is too low to start logs that and keeps trying, where it used to exit.
