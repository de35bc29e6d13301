# Small schemas can exhaust each leader's memory

**Found by** an independent tester (a model). **Not fixed yet.**

- Not a regression: 40c47cac is killed in the same way.
- Steps: three voters in control groups of 1,024 MiB. A token with `--own search/` sets 100 guards with schemas of 13.6 KB (200 properties with `^[a-z0-9]{1,1000}-N$`), 1.4 MB of a quota of 32 MiB. It then puts `{}` once under each.
- Expected: a request is refused, or all commit. Got: the leader keeps about 20 MiB for each guard and is killed before the 60th put. The next puts kill its successor, so the cluster has no majority until they restart. The guards stay, so it repeats after each restart.
- Promise: guarantees.md ("No client takes a node past its memory limit").
- Cause: policy/schema/schema.go keeps every compiled validator in `Schema.idle` for as long as the guard exists, one for each concurrent check. Patterns may compile to 1,000,000 steps whatever the text's size. policy/quota.go counts only the record's bytes, `Schema.EstimateMemory` only 80 times the text, and nothing counts or evicts the idle validators. Without patterns, the quota's 32 MiB of text may still take 80 times that.
- `--control` (patterns without counted repetition) passes.
- Untried fix: one LRU cache of validators for the leader, bounded by a share of the memory limit and charged by the compile meter's steps; empty it under pressure. Charge those steps in `EstimateMemory` too (previews at replicas compile as well).

**Test.** The reproducer `small-schemas-exhaust-leader-memory`, which is expected to fail.
