# A watch at the revision before the write that ended an idle period was canceled

**Found by** an independent tester (a model).

**How it showed.** A client read, another wrote, and a watch from the revision of the read failed as compacted.

**Cause.** The state records only the newest empty index, and the leader takes another just after that write.

**Fix.** If the log lacks the first index of a watch, the state at that index says whether it was empty.

**Cost.** One read of a past state for a watch that would otherwise be refused.

**Test.** `TestWatchAtTheRevisionBeforeTheWriteThatEndsAnIdlePeriod`.

**Wrong guesses and rejected options.** A second record of an empty index would have changed the stored state.
