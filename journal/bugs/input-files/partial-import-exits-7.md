# A partly written import exited with the code for "not applied"

**Found by** an independent tester (a model).

**How it showed.** `import --non-atomic` lost the majority after some batches, and exited with 7.

**Cause.** The exit code came from the first batch that failed, whatever the others had done.

**Fix.** It exits with 8 if a batch has committed or still may.

**Test.** `TestImportExitsWith7OnlyIfNothingWasWritten`.
