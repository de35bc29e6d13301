# A past read walked every later range deletion of each key

Found by an independent tester (a model).

After 100,000 overlapping range deletes, a history with `count_deleted` took over 100 s. Past reads and lagging watches took the same path.

**Cause.** Each deletion links to those that it replaced, and an older snapshot followed the links one at a time.

**Fix.** After 32 links the search turns to the deletions up to the snapshot, in aligned groups of 16, 256, 4,096 and so on. A group's spans are computed on first use, so a lookup takes a few dozen binary searches.

| Option | Outcome |
|---|---|
| Keep the tree of every deletion | Kilobytes each |
| Jump links, as for the versions of a key | The chain differs from key to key |
| Flatten the deletions for each snapshot | A lagging watch has a new snapshot at each index |
| **Aligned groups** | Adopted |

**Tests.** `TestPastReadSkipsLaterDeletions`, `TestPastDeletionsMatchAModel`.

**Cost.** 56 bytes for each range deletion, and the groups once they are used. A lookup that is the first to need a group allocates, and others wait for it.
