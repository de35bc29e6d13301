# A read error on a segment index truncated a damaged log

A developer (a model) found it by reading. It was shown in a Go test only: one `EIO` at the start left 1 of 20 blocks.

**Cause.** With its index, a damaged record in an old segment affects only the reads of that block. After a failed read of the index, or of a record that verifies it, `Open` removed the index and scanned the segment. The scan discarded every block from the damaged one on.

**Fix.** If a scan ends early and an I/O error has hidden the index, `Open` returns that error and keeps both files. The store is then provisional, as after any read error on its log.

**Test.** `TestFailedCallOfOpenKeepsTheBlocksAfterADamagedRecord`.

**Cost.** A node with a permanently unreadable index and damage in that segment starts empty, instead of at its checkpoint or the last intact block.
