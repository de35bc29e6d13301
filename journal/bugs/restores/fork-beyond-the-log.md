# Without a common block, a node could not tell whether it held lost writes

**Found by** the author of [the check for a leader behind the sites](../consensus/leader-behind-sites.md) (a model), as two leads.

**How it showed,** on real processes with one voter that returned to a machine image:

- A site was down until the voter had trimmed its log past the fork. It installed a snapshot, and the only copy of an acknowledged write was gone, with no alarm.
- The voter had acknowledged nothing since the image, and caught up from a site. At the vouch it saved that very state as lost writes, and raised an alarm.

**Cause.** Two states could be compared only through blocks that both logs still held.

**Fix.** Each leader and each branch logs the index and block hash from which it continues. A voter that returns to an image starts a term there, so the two sides of a fork have different
records. A node saves its state if one side has a record below the node's index that the other lacks. A diverged node saves nothing if a term of the next state began at one of its own
blocks with its last index. A node that must free its state before the download asks another node for the records.

**What cannot be fixed.** If the image was taken in the middle of a term, no record names its last block. The voter's disk then looks like that of a resumed memory image that has acknowledged
other writes, so it still saves its state if it needs a snapshot. A resumed memory image starts no term, nor does a leader of an earlier release record one, so a site may miss such a fork
once the log is trimmed.

**Cost.** About 170 bytes for each election, for the last 1,024.

**Tests.** `TestReplicaThatWasDownThroughoutAForkSavesItsWrites`, with a control, and `TestRolledBackVoterWithoutWritesOfItsOwnSavesNothing` run real processes. `TestLineageRevealsForks` has the cases.
