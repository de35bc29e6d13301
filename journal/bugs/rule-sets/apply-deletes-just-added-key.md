# `apply` deleted a permanent key that was put just before its commit

**Found by** an independent tester (a model).

**How it showed.** With another client editing the rule set, the key was deleted without a question. The command named it afterwards and exited with 9, as the manual said.

**Cause.** The command looked for added keys, and then sent an unconditional transaction.

**Fix.** The request says what the user has confirmed, and the leader refuses any other removal of an added key, and an unconfirmed truncation. An answer on a terminal covers the keys up to the index that it showed.

**Cost.** A key that is added during the command now gives exit code 6, as one that was added before it does, instead of 4 or 9.

**Test.** `TestLeaderRefusesWhatTheUserHasNotConfirmed`.
