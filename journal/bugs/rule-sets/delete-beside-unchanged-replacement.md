# A delete beside an unchanged `replace_prefix` was skipped

Found by an independent tester (a model).

A large transaction replaced a prefix by equal values and deleted another key. A client put that key meanwhile, and it existed at the transaction's index.

**Cause.** A transaction without puts depends on whether its deleted keys exist. The job decided that from the submitted operations, which had puts, although the resolved ones had none.

**Fix.** With a replacement, every deleted key is among the job's reads. That set is built before the request reaches the loop, which used to sort the replaced ranges itself.

**Test.** `TestDeleteBesideUnchangedReplacementSeesConcurrentPut`.

**Cost.** A write to such a key waits for the transaction's lock.
