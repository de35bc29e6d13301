# Many version marks slowed every write

**Found by** an independent tester (a model), as a lead from the code.

**Cause.** The leader's loop compared each write with every guard, freeze and mark. Any writer can add marks under its own prefix, so one token could slow all others.

**Fix.** The rules are sorted by prefix, and `MatchSorted` skips each run of them that a write cannot touch.

**Test.** `TestSmallWriteVisitsFewOfManyRules`: a put visits at most 320 of the rules of 20,000 marks, and the result equals that of the full comparison.

**Cost.** None is known.
