# `verify` reported an index from before its own start

Found by an independent tester (a model).

While one `verify` waited for a paused site, a second one answered "equal" at the first one's index, which was before a write that its caller had seen applied.

**Cause.** Requests for the same sites shared one comparison, whatever its index.

**Fix.** They share it only while its index is the node's newest.

**Cost.** Overlapping calls under writes each make the sites read their state. A site runs two such reads at a time, as before.

**Test.** `TestVerifyCoversTheIndexAtItsOwnStart`.
