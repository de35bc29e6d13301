# `diff` failed with `too_large` where `apply` succeeded

**Found by** a model that read the documented limits against the promises.

**How it showed.** The changes that a percentage might refuse went to the node in one request, which could exceed the memory budget of reads.

**Cause.** A percentage needs the total of a transaction.

**Fix.** The node returns its counts, and the next part carries them. A part has at most 160,000 operations and about 16 MiB.

**Test.** `TestDiffAddsUpThePartsOfALargeCheck`.
