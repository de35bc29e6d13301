# A stall of every voter's disk caused elections

**Found by** the model of [a fault check](../../release-3-fault-check.md). It saw two elections beside a large transaction with every node on a loop device, and took the devices out of the scenario.

**How it showed again.** With those devices back, `interrupted-download` failed: its transaction got `no_quorum`. All voters wrote a checkpoint at once, and their shared disk stalled for over 2 s.
The leader resigned because "the disk is stalled while those of a majority are not". Its successor's disk was stalled too, so writes returned only after 2.8 s and two more terms.

**Cause.** The leader took one entry that a majority had synced before it as proof that their disks worked. Stalls never start or end at the same instant.

**Fix.** The majority must have kept committing ahead of the leader's disk for 400 ms. A leader whose disk stalls alone still resigns after 800 ms, so it costs nothing.
The first attempt watched the applied sequence, which stops with the leader's own disk, and delayed that resignation to 5 s. It watches the commit index now.

**Test.** `TestStallOfEveryDiskCausesNoElection` failed without the fix on each seed.
`interrupted-download` then passed one run with its loop devices. In a second, the transaction committed, but the harness could not mount a disk again within a minute after its power loss,
probably because another mount namespace of the machine held it.

**Not repeated.** An [earlier measurement](../../large-transaction-locks.md) lost 2 to 3% of the rated load beside 80 MB, at load averages of 100 to 300. In one run of `backlog` on six idle cores,
every write of the feed committed beside its 80 MB. A needless election would explain that loss, but nothing shows that it did.
