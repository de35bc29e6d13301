# Small schemas exhausted each leader's memory

**Found by** an independent tester (a model).

**How it showed.** A token set 100 guards with schemas of 14 KB, and put one key under each. Two leaders of 1,024 MiB were killed in turn.

**Cause.** Each guard kept its compiled schema for as long as it existed. A counted repetition such as `{1,1000}` compiles to 100 KB, and the quota counts only the text.

**Fix.** The idle validators of a process share one cache, which evicts the least recently used beyond an eighth of the Go runtime's memory limit. Each counts by its text and by the steps of its compilation.
A repeated compilation is charged those steps, so a long one does not run on the leader's loop. The same leader now stays below 130 MiB.

**Cost.** A write under an evicted schema compiles it again.

**Test.** `TestCompiledSchemasStayWithinTheMemoryLimit`.

**Left.** A check in progress still reserves memory by the text of its schema alone. Its patterns can take up to about 64 MB more.
