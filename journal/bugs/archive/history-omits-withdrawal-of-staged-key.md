# `history --archive` omitted an abort, and a range deletion of a staged key

Found by an independent tester (a model).

**How it showed.** With `--since` between a rollout's start and its abort, the list was empty. And after `del --prefix` had removed a key from the canary, its newest line was still `rollout put`.

**Cause.** An abort with no earlier entry in the searched range counted as one of a rollout without the key. A range deletion of entries was assumed to follow a rollout's end.

**Fix.** The search is repeated from the rollout's start, and lists the abort if the archive lacks that. Entries that are deleted with a range of the base are read from the same transaction, so existing indexes suffice.

**Cost.** With `--since`, such a range deletion makes the query search the whole archive, because its transaction does not say when the rollout began.

**Test.** `TestHistoryListsEachWithdrawalOfAStagedKey`.
