# Reads under a large rollout took no turns, and made the canary stale

**Found by** an independent tester (a model).

**How it showed.** A rollout dropped 300,000 neighbouring keys. While 500 clients scanned the prefix or asked for the rollout's status, a commit took 13 to 19 s to become readable at a canary with one core.

**Cause.** [Time slices](concurrent-scans-starve-replication.md) counted the records that a scan returned. The merge passed the dropped keys without returning one, and the status scanned the store directly.

**Fix.** The store's scanner reports each key that it visits to the pacer of its view. So every scan of a read takes turns, whatever merges or filters it: also those of checks, rollback previews, kept versions and lists.

**Cost.** A scan allocates a copy of its view and the pacer. A lookup is unchanged. In the tester's case a commit now takes 0.2 to 0.6 s.
100 such reads took 14.7 s twice, against 16.1 and 12.3 s before. They now advance together, so they all end late: of 500, only 97 ended within their timeout of 60 s.

**Test.** `TestEveryLongReadEndsWithItsCaller`.
