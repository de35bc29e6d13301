# A rollback of part of a rule set split that part off

**Found by** an independent tester (a model).

**How it showed.** After `rollback --prefix routes/eu/ --to INDEX`, each `apply` of `routes/` exited with 0 and left the removed routes under `eu/`. In a feed, the rollback
exited with 0 and kept the bad values, which no later `apply` could remove.

**Cause.** Every rollback marked its prefix, which made it a nested rule set. And it looked for owners in that new set, so the feed's keys counted as other writers'.

**Fix.** The leader takes the owners from the enclosing rule set, and commits the rollback as an edit of it, without a mark.

| Option | Outcome |
|---|---|
| Refuse every such rollback | It is plain use in an incident, and the way to undo a change that is too large for one transaction |
| An applied version of the enclosing set | It would adopt keys that were added by hand elsewhere, so the next `apply` would delete them without asking. A token for the part could also shift `previous`. |
| **An edit** | Adopted. An edit's expiring keys are temporary blocks, so restoring a feed's key is refused instead of changing its owner. |

**A fault of the fix.** The rule for the request's mark outlived that mark, so a version of the unmarked part was stored. That tester showed that a much later `rollback --to previous` then deleted live keys.
Such a rule now follows the resolved operations.

**Tests.** `TestRollbackOfAPartLeavesTheRuleSetWhole`, `TestRollbackOfAPartStoresNoVersionOfThatPart` and `TestRollbackOfAPartOfAFeedKeepsItsOwners`.
