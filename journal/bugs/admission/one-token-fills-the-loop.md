# One token's expensive small writes made all other writes time out

Found by a model that followed what a caller controls through the leader's loop.

900 connections repeated a put of 9 KB that a schema refused. A refused write is not charged by admission. Another token's puts all timed out, 6 of 6, also with each evaluation bounded.

**Cause.** The loop served one queue in order, so a small write waited for milliseconds times the length of that queue.

**Fix.** A turn of the loop ends after 10 ms, and every other token's submissions then move ahead of the token that ended it. That token may keep three quarters of the queue.
The puts then took 0.2 to 0.4 s on three shared cores. Refusing a token by its measured time was the alternative, but a host that is short of CPU would then refuse the rated load.

Two linear searches in the loop were open to the same use. Any writer can add version marks, and each write visited all of them; it now skips the runs that it cannot touch. A token's prefixes are searched in order.

**Tests.** `TestTokenThatUsesUpATurnLetsOthersPass`, `TestSmallWriteVisitsFewOfManyRules` and `TestGrantEqualsItsPrefixes` cover the new code. The failure itself was seen only on real processes.

**Cost.** One reading of the clock for each write.
