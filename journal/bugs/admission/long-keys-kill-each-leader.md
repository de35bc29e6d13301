# An apply or a rollback of long keys killed each leader

**Found by** an independent tester (a model).

**How it showed.** Three voters had 512 MiB each. An apply of 28,000 keys of 4,000 bytes passed the memory check, and killed two of them in turn. At 1,024 MiB the rollback of 220,000 keys of 1,000 bytes did.

**Cause.** The [bound on an evaluation](large-apply-kills-each-leader.md) counted a key like a value. A heap profile of 107 MiB of keys showed the request, the undo records, and another 102 MiB in the records' own keys and their references.
The store held a fourth copy, since it moves only values to files. A derived deletion counted no key at all. The rollback also ran while the store still held the keys of the apply, and peaked at 761 MiB where the apply had 584.

**Fix.** Each copy counts: the store's for the bytes beyond 64, and the records' by how few entries a record has. The layers of earlier transactions count beyond an eighth of the limit, until their checkpoint is written. A transaction that does not fit beside them gets `overloaded`.

**Cost.** A leader of 512 MiB takes about 13,000 such keys at once. A large transaction near the bound may have to be retried for some seconds after another one.

**Tests.** `TestLongKeysCountForEachOfTheirCopies`, `TestLargeTransactionWaitsForTheCheckpointOfEarlierLayers`. Just below the new bound, an apply and its rollback peaked at 374 of 512 MiB, and at 834 of 1,024.

**Failures.** My first version checked nothing for a prefix without versions, because nothing is derived there. The second test showed it.
