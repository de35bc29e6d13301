# One unrenderable key installed half of a transaction

**Found by** an independent tester (a model).

**How it showed.** One `apply` opened `/files/` and denied `/files/board minutes/`. HAProxy's map cannot hold the second key, so it allowed a path that both versions deny. A restarted `render` also dropped a block whose value had become invalid JSON, and with `--strict` a reload of HAProxy lost a block that it had served.

**Cause.** `render` left out the entry and installed the rest. What it knew of the last good state was in memory, or guessed from the file's text.

**Fix.** A [selection](../../withheld-transactions.md) withholds whole transactions, and `.NAME.entries` records its state. `--strict` is the same mechanism, with every transaction dependent on the withheld ones, so its last good state reaches the file and each repair.

**Cost.** Each rendering also writes and syncs the entries. In two alternating runs of `BenchmarkRenderOneChangeInAMillion` on a busy machine, its four formats went from 220 to 370 ms to 340 to 510 ms. While a transaction is withheld, each later one is compared with its keys.

**Tests.** `TestSelectionServesWholeTransactionsAndOnlyStoredAnswers`, `TestTransactionWithAnUnrenderableKeyIsWithheldWhole`, `TestSingleRunWithholdsOnlyTheFaultyTransactionSinceTheLastRun`, `TestRestartedRenderKeepsThePreviousValueOfInvalidJSON` and `TestStrictRenderRepairsTheMapWithItsLastGoodState`.
