# Where a site's labels are stored

**Problem.** A site is the roster entries with one value of the label `site`. Each entry had its own labels, and one entry's counted. Testers showed that retiring, adding or moving a replica changed which one, and that labels of the others selected nothing.

| Option | For | Against |
|---|---|---|
| A table of sites beside the entries | One record | During an upgrade, old nodes would take labels from the entries and serve another state at the same index. Scoped followers, restores and the founding roster would each need the table. |
| Copy the labels when the first entry retires | Small | Misses a replica that leaves, a new one that sorts first, and labels on the second |
| Refuse changes while the entries differ | Small | A retirement revokes stolen certificates, so it must never be refused |
| **Write the labels to every entry of the site in one commit** | No reader changes, and both releases agree | The invariant needs one writer, and care with concurrent changes |

The last was built; none was measured, since the roster changes rarely. `system.ChangeRoster` is the one writer. It starts from the labels in effect, so an existing roster needs no migration: its sites keep what they have, and become uniform with their next change.

**The region** is both a label and the position of a replica in the gossip topology, and the replicas of one site may differ in it. The first design stored the site's in a new member, which the previous release ignored, and a tester showed two states at one index. So the stored `region` is now the site's, and the entry's own is the new member; see [the bug](bugs/sites/releases-disagree-on-site-region.md).

**Concurrency.** A condition on the whole roster would make labels of different sites exhaust each other's attempts. So a change has conditions only on the entries of its sites, and an entry that joins a site rewrites the others, which makes a concurrent change of their labels start again. A founding has no others, so it puts one record for the site's name; see [the bug](bugs/sites/roster-change-conflicts-with-unrelated-changes.md).

**A site that ends.** Carrying tokens to the new name was rejected: a token's record never changes its rights, which scoped followers and cached callers rely on. The change is refused with their names instead.
