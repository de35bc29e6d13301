# A watch got the deletion of an absent key

**Found by** an independent tester (a model).

**How it showed.** A transaction put one key and deleted another that had never existed. The watch delivered both.

**Cause.** The leader logged all operations of a transaction that modifies anything.

**Fix.** It omits each deletion of a key that is absent at that point of the transaction. **One case stays open:** a key that goes after a large transaction has staged its deletion. A staged operation cannot be withdrawn, and restarting the staging for each expiry would starve an `apply`.

**Cost.** One lookup for each deletion. A large transaction with puts now also locks the keys that it deletes.

**Test.** `TestLogHasNoDeletionOfAnAbsentKey`, `TestLargeTransactionDeletesAKeyThatIsPutDuringItsEvaluation`. `TestLogHasNoDeletionOfAKeyThatGoesDuringAStaging` is expected to fail.
