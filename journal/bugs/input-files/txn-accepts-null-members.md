# `epilog txn` took a null member for "everything"

Found by an independent tester (a model).

**How it showed.** A complete rule set with `"ops": null`, as Go's nil slice or jq's absent field gives, emptied the rule set. A freeze with a null `prefix` froze every key. HTTP refuses both.

**Cause.** The command decoded its input into the client's type, whose zero values it then sent as an empty list and an empty prefix.

**Fix.** The command passes its input through the node's own decoder first, so the two cannot differ. That decodes a large file twice.

**Test.** `TestTxnRefusesANullMemberThatWouldSelectEveryKey` fails on the previous release.
