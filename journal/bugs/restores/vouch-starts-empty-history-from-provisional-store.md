# A vouch started an empty history from a provisional store

An independent tester (a model) found it. The only voter with data had a damaged WAL and got a vouch. Its store's log returned `EIO` for the first 12 s of the start. The cluster began an empty history, and the voter removed its intact files.

**Cause.** The branch came from the provisional generation. Without a Raft log, nothing showed that this store was behind.

**Fix.** A vouched voter [does not start during a read error](vouch-discards-raft-log-after-read-error.md).

A voter with an intact Raft log and no vouch of its own needed no change. In one run with a compacted log and one without, beside four emptied and vouched voters, the new history kept the key.

**Test.** `TestVouchedVoterDoesNotStartWithUnreadableFiles`.
