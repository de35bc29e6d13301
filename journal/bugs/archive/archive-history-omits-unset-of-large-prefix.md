# `history --archive` omitted the deletion of a staged key under a large prefix

Found by an independent tester (a model).

**How it showed.** After `del --prefix` of 2 MB, the newest change of a key that only a canary had was still `rollout put`.

**Cause.** A staged transaction has the base's range deletion and that of the rollout's entries in different fragments, and the search looked for the second only beside the first.

**Fix.** The search also reads the staging's last lists of operations, back to one with a user key. The first attempt read only the commit, and the reproducer still failed: the deletion was in the last fragment.

**Cost.** A query reads the end of each large transaction that deletes a range with the key.

**Test.** `TestHistoryListsTheWithdrawalByALargeDeletion`.
