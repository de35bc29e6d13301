# A read error at the start after a vouch discarded the Raft log

An independent tester (a model) found it. A vouched voter got one `EIO` from a WAL segment, while its store trailed its Raft log. The new history had none of the 20 acknowledged keys that this log held.

**Cause.** A vouched voter started with the readable prefix of its log, whatever had ended the read, and then replaced the WAL. It also started with a store that a read error had left empty.

**Fix.** `checkVouchedFiles` fails the start in both cases, and the node repeats it every second. Invalid content and missing files still count as lost.

**Rejected.** A limit on the attempts: no duration tells a transient error from a lasting one, and the loss cannot be undone.

**Test.** `TestVouchedVoterDoesNotStartWithUnreadableFiles`.

**Cost.** After a lasting read error, the operator must move the file that the log names out of the data directory.
