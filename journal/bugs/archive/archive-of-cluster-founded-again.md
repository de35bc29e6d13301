# The archiver took a cluster that was founded again for a stale one

Found by a model, while it fixed other bugs of the archive.

**How it showed.** In a test. The new cluster has the old ID and starts at block 1, so the archiver waited for it to reach the archive's end, with a message about staleness. Once it had, a time between the two clusters gave the old one's last state.

**Cause.** Positions were compared by sequence alone.

**Fix.** A current node with a higher index at an earlier block is refused as another cluster. If its log is already the longer one, a gap is recorded as for any other chain, and a replay does not join two segments whose indexes differ.

**Test.** `TestClusterThatIsFoundedAgainIsRefused`.
