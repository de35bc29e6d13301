# The test of a damaged store could pass without the check that it tests

**Found by** CI, whose mutation step failed: no test noticed that a leader proposes from a damaged store.

**How it showed.** With the mutation, `TestRunnerProposesNothingFromDamagedStore` passed 18 of 4,000 runs on crowded cores.

**Cause.** A new term scans for expiring keys in the background. If that scan ran after the test had damaged the store, it ended the term itself, and the write
never reached the check before a proposal. The product was right in both orders.

**Fix.** The test's store has an expired key, and the test waits for its deletion, which follows the scan.

**Test.** The same test. With the mutation it fails 4,000 of 4,000 runs.
