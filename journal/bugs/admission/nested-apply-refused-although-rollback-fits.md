# A change was refused although its rollback would have fitted

**Found by** independent testers (models). Both cases were regressions from 40c47cac.

**How it showed.** An apply to a rule set inside another got `too_large` for its rollback, which committed on the same voter. And a leader of 512 MiB [refused](leader-accepts-deletion-and-refuses-its-rollback.md) to delete 20,000 values of 10 KB.

**Cause.** The estimate counted a key's operation and restored value once for each rule set around it, although only the undo entry repeats. And a rollback really held each value twice: in the undo record that its target pointed into, and in its operation.

**Fix.** The operation counts with the innermost rule set. The target copies each value out of its record, which is then garbage, and the operation shares that copy.
That also closes a gap: a target kept whole records for one entry each, which nothing counted.

**Cost.** A restored value that equals the stored one now stays reserved until the rollback ends.

**Test.** `TestChangeIsAcceptedIfItsRollbackFits`.
