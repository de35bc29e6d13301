# A rollback of an unmarked parent left its rule sets empty, and said nothing

**Found by** an independent tester (a model).

**How it showed.** After `del --prefix edge/` over `edge/routes/` and `edge/limits/`, `rollback --prefix edge/ --to INDEX` exited with 0, restored nothing and mentioned neither.

**Cause.** A rollback keeps nested rule sets, and counts their keys as kept. An empty one has none to count, and was named only if a version of the rolled-back prefix had emptied it.

**Fix.** The command names each nested rule set that has been emptied since the target, with the command that restores it. It does not restore it: without a version of the parent,
that deletion cannot be told from one that the set's own team meant, and a rollback promises to keep their work unless `--prune` is given.

A first version named only sets that were still empty. The tester put one temporary block after the deletion, and the blocklist went unnamed.

**Test.** `TestRollbackOfAnUnmarkedParentNamesTheRuleSetsThatStayEmpty`.
