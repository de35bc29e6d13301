# A peer's poll crashed a node with a damaged manifest and log

An independent tester (a model) found it. The node panicked at each start, as soon as a peer asked for its checkpoint.

**Cause.** The catalog named a certificate in a block that recovery had discarded. Reading beyond the head returns no blocks and no error, and two callers took the first block.

**Fix.** Both use `readBlock`, which returns an error. **Test.** `TestCertificateBeyondTheRecoveredHeadIsNotServed`.
