# A non-atomic import gave a repeated key its last expiry, not its latest

Found by an independent tester (a model).

**How it showed.** Two feeds listed one address, for 24 h and for 1 s. The block ended after 1 s, with exit code 0.

**Cause.** Only the atomic import merged duplicates. The stream wrote each.

**Fix.** The stream leaves out an entry that repeats its key's value with an earlier expiry. That needs a map of digests, which it builds only once two entries differ in lifetime. The notice now concerns only different values.

**Cost.** A map entry of 16 bytes for each key of an input with different lifetimes.

**Test.** `TestRepeatedKeyGetsItsLatestExpiry`.
