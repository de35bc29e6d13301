# `txn --wait` passed while a rendered file still had a deleted key

Found by an independent tester (a model).

**How it showed.** A complete rule set, or a `delete_range`, deleted `routes/web/shop` while the `render` of `routes/web/` was paused. The wait passed.

**Cause.** It waited for the renderers of the common prefix of the operations' first keys, and those two delete keys that no operation names.

**Fix.** That prefix also covers the rule set and the end of each range.

**Test.** `TestWaitCoversEveryKeyThatATransactionCanChange`. It calls a new function, so the failure without the fix was seen with the tester's script.
