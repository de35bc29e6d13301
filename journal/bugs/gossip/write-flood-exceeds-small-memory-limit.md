# A flood of small writes took a replica of 192 MiB past its memory limit

**Found by** an independent tester (a model).

**How it showed.** Beside the rated load, a writer added 40,000 keys of 200 random bytes a second. A one-core replica with a limit of 192 MiB stopped applying, downloaded a snapshot, and reached 198 to 204 MiB.

**Causes.**

- After a snapshot, only a collection frees the replaced layers and values. They lie outside the heap, so they trigger none, and the spooled log filled as much memory again within a second.
- The governor slept for that second, because the memory was the node's own.
- Gossip's window of recent blocks and its unverified bytes could take 64 MiB each, whatever the limit. A flood fills the window, which keeps 10 s of blocks.

**Fix.** A store whose layers were over half of their limit collects once after the switch. The governor starts another round as soon as the node has grown by a 32nd of its limit.
Each of gossip's buffers is at most a sixteenth of the limit, and at least two of the largest blocks. From 1 GiB they are as before.

**Cost.** Under a flood a small node holds fewer seconds of blocks for its peers' pulls, so they turn to other peers or to catch-up sooner. A node under lasting pressure measures itself every 5 ms.

**Tests.** `TestSnapshotFreesTheLayersOfAFullReplicaAtOnce`, `TestGrowthOfTheNodesOwnMemoryStartsARoundAtOnce`, `TestBuffersOfASmallNodeFollowItsMemoryLimit`.

**Wrong guess.** I first scaled only gossip's buffers, and the replica still reached 198 and 200 MiB. Samples at each new peak showed 141 MiB outside the heap, a third of a second after an installation.
