# An expired token worked again after the clocks stepped back

**Found by** an independent tester (a model).

**How it showed.** A token had expired and was refused. The voters' clocks stepped back to before its end, and it read again.

**Cause.** Only its `expires_at` showed that it had ended.

**Fix.** In the first block with the earlier time, the leader moves the end of every expired secret to before that time. Nodes of 40c47cac therefore refuse it too. Deleting the record would lose the token's rights, which a rotation keeps.

**Cost.** As for keys, a wrong forward step of most voters ends tokens for good. Rotate them. A permanent administrator's token always exists.

**Test.** `TestExpiredTokenStaysExpiredAfterWallTimeStepsBack` failed without the fix.
