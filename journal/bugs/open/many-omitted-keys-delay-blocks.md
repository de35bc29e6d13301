# Thousands of omitted keys delay blocks

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac. Another form of withheld-feed-delays-blocks-after-expiries.
- Steps: a feed has 3,000 names with a space. A new `render --format haproxy-map` omits them. Import 50,000 unrelated keys, and put one block.
- Expected: within 3 s (40c47cac: 0.2 s; the control without spaces: 1.0 s). Got: 32 s and 42 s.
- Promise: unrelated transactions pass a withheld one without a delay that grows with it.
- Repeats: 2 of 2.
- Cause: `withholdEntry` (internal/cli/render/selection.go) makes one group, with its own `keyIndex`, for each omitted key, and `applyUnit` scans the whole unit for each group: 3,000 x 50,000 searches. By reading, the same follows an upgrade, and many separate bad puts.
- Untried fix: one index over all groups, which maps a key to its group.

**Test.** The reproducer `many-omitted-keys-delay-blocks`, which is expected to fail.
