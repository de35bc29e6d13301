# An import that fitted on the disk was refused as too large

**Found by** an independent tester (a model).

**How it showed.** A voter with 530 MiB of data and 600 MiB free refused an import of 220 MiB under another prefix, and other puts for 11 s. The previous release committed it.

**Cause.** The reserve allowed for a compaction of six times the changes, up to all stored data, whichever key ranges they touched.

**Fix.** Near the reserve, the estimate omits the key ranges that neither the log nor a staging changes. A staging records the span of its keys. The error names both needs.

**Cost.** One or two comparisons for each staged key. Near the reserve, each measurement also seeks every key range in the layers. A staging with keys on both sides of other data still counts that data. In the tester's case the import commits, but 37 of 347 other puts were refused meanwhile.

**Test.** `TestCheckpointEstimateOmitsOnlyUnchangedKeyRanges`.
