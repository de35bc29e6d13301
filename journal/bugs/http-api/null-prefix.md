# A null among a token's prefixes granted every key

Found by an independent tester (a model).

`"write_prefixes": [null]`, as a template yields for a missing variable, created a token that could write everything.

**Cause.** The JSON library decodes null as the empty string, which is the prefix of every key.

**Fix.** No array in a request may hold null. The other members in which an empty string selects everything already refused it, and the test now lists them.
A null in place of an optional member still means that it is absent, because clients send that for an empty list. An explicit `""` keeps its documented meaning as a prefix.
The `end` of a `delete_range` had no such meaning in the manual, yet an empty one deleted every later key. It is now refused.

**Test.** `TestNullIsNeverTheEmptyPrefix`.

**Cost.** A `delete_range` needs an end. A token that was created this way keeps its rights, and is listed with the prefix `""`.
