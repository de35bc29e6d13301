# One failed sync of the Raft directory crashed a voter

An independent tester (a model) found it, by failing `fsync` on that directory for 2 s.

**Cause.** etcd's `wal.Create` overwrites that error when it closes the directory, and returns neither a WAL nor an error. Its cleanup after other errors can panic.

**Fix.** `createEmptyWAL` turns both into an error, which the disk loop retries. The library also leaks a preallocated segment on that path, so the directory is synced once beforehand, and a lasting fault never reaches it.

**Test.** `TestRewriteSurvivesEachFailedCall` fails each system call of a rewrite, alone and with all later ones.

**Cost.** One more directory sync at each start and each rewrite.

**A leaked goroutine.** `TestRewriteSurvivesEachFailedCall` failed once on a starved host with "directory not empty". By etcd's source, a `wal.Create` that fails after its rename leaves the goroutine that
preallocates one segment. The removal is now repeated once after that error. No test forces this timing.
