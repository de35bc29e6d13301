# A change of a site through a node of 40c47cac ends the repetition of a lost narrowing

**Found by** an independent tester (a model), in one run with `site maintenance`.

**Cause.** The node that receives the request builds the write. One of 40c47cac does not write the record that keeps the index of the last statement of the prefixes, so its write counts as a statement.

**To try.** The leader could add the record to a write that leaves the prefixes unchanged. It would then have to tell that write from a `site add` that states them.

**Test.** The reproducer `old-node-ends-repetition-of-lost-narrowing`.
