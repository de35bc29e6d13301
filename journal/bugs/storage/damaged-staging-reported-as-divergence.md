# A damaged chunk was reported as a divergence

A model that read the code suspected it, and a test of the store confirmed it.

**Cause.** If the chunk with a large transaction's first fragments is unreadable at a start, the block that commits it finds another hash. `Apply` took that for a contradicted log, and the node then refused reads as diverged.

**Fix.** While the store is damaged, that mismatch is reported as the damage. A replay for a past read also no longer logs damage when a full disk has removed its checkpoint.

**Test.** `TestUnreadableStagingIsNoDivergence`.
