# `min_index` accepts an index of a forked log

**Found by** an independent tester (a model).

**How it shows.** The only voter returns to a machine image and acknowledges a write. A vouch continues from the sites' longer log. A read with that write's index as `min_index` answers `not_found` instead of `history_mismatch`.

**Cause.** Both logs have used that index, and the kept one's write is valid. A read presents only the number.

**Considered.** Recording the fork as the start of the vouch's lost indexes. The kept writes of the sites would then count as lost too: conditions on their keys would fail, and every site would save a backup. It was not built.

**To try.** A second range in the vouch's record, for the indexes that both logs have used, which only `min_index` and the start of a watch consult. A vouched voter knows that range from `Lineage.FindFork`, and would have to keep it across a restart. A site that returns later with a lost side would not be covered.

**Test.** The reproducer `min-index-accepts-index-of-forked-log`, which is expected to fail.
