# A follower with about 1,000 long renderer names failed every wait

**Found by** an independent tester (a model). It is a regression from [the recovery of every renderer](follower-recovers-one-renderer-per-prefix.md).

**How it shows.** With 1,020 healthy renderers of 120 prefixes, and names of 135 bytes, each wait fails with "its report exceeds 65536 bytes".

**Cause.** The list of all names counts toward the size of a follower's entry, and an oversized entry is replaced by a failure. The limit cannot be raised, because 40c47cac refuses a larger entry.

**Fix.** An oversized entry first has that list replaced by the one name `untracked-files`, for every key. Waits do not use the list.

**Cost.** If such a follower loses its data directory, it recovers only that name, which fails waits until `site forget-render`.

**Test.** `TestFollowerWithTooManyLongRendererNamesPassesWaitsUntilItLosesItsData`.
