# A store that repairs a full disk and failing checkpoints

## Problem

Five faults of ca4a3d0 had one cause: an error in the background was logged and retried, and nothing changed between the attempts.

| Fault | Result |
|---|---|
| An import larger than a replica's disk, deleted afterwards | The replica stayed stale for good. Retention counts block time, which stops when nothing is applied, so its log was never trimmed |
| One flipped bit in a chunk of the leader, whose key is then overwritten | No node wrote a checkpoint until the scrubber got there. The patch builder reads chunks without a view, so nobody recorded the damage |
| Small updates as fast as the leader admits them | A one-core replica applied them in time, but wrote checkpoints more slowly than they were marked. It passed 2 GB |
| A catalog write that fails after its rename, twice | The new generation was removed although the catalog named it |
| Damage to the base's own block and the next one, in an indexed segment | Every start failed |

## Full disk

| Option | Verdict |
|---|---|
| Keep a reserve of free space | It only moves the point at which the disk is full |
| Drop the history: older checkpoints, and the log before the base | Kept as the first step. It is all that voters can do if they fill up together. It is not enough, because the mistaken import is in the log *after* the base |
| Empty the store | The site would refuse reads although its disk might never hold the state, or be full of another program's files |
| Remove the log once a certified checkpoint beyond the head is on offer and would then fit | Kept. A majority of the voters has written that checkpoint, so nothing is lost, also on a voter. Reads go on from memory and from the base |
| Then also remove the base and the value files | Kept, but only if their obsolete part is larger than the snapshot. Without that condition, a disk that another program keeps full would cost the site its reads |

Three details were needed beyond the store. The catch-up did not know that it was behind, because the spool could not take a block either; a
full disk now starts it. It must follow each newer checkpoint, since its first target is usually the one that is too large. And a removed file
keeps its space while it is mapped, so the store truncates it or forces a collection.

On real processes, with 10 s of retention, the replica recovered in each of four runs: 120 MB in one import on disks of 80 and 60 MiB, 24 imports of 4 MB on
60 MiB, and 840 MB on 700 MiB, which fills the value files. The fault scenario in which another program fills the disk still passes.

## Failing checkpoints

Reporting the damage fixes the example. For every other cause, three failures in a row raise an alarm and mark the voter as impaired.
The first idea was to reuse the flag of a store that cannot apply. That would stop all writes when every voter has the same fault, or there is only
one. An impaired voter therefore hands over only to one that can lead, and keeps applying.

## Memory

Admission slows the leader when a site reports a backlog, but never below the rated load. So the store has its own limit: `Apply` refuses
at four times the index size that demands a checkpoint. The limit needs two pending checkpoints. With one, a single large transaction would
stop every node, the leader included, for as long as its checkpoint takes.

## Manifests that split

Each manifest extends the previous one, so voters that disagree once would never certify another, and no log would be trimmed. No such case is
known, but a full checkpoint depends on the state alone, and every release since format 2 reads its flag. The leader now marks one when a majority has
written a checkpoint without agreeing on it. Counting uncertified checkpoints would have been simpler, but a slow voter causes those too, and a full
checkpoint makes it slower.

A replica of format 1 could write a checkpoint between two marks, only while it downloaded a snapshot. After the migration its items are right and its next manifest
may differ. The certificate shows that, and it fetches a snapshot, as it was doing anyway. A test covers both ways back.

## Making each disk call fail

The older tests failed the store's own wrappers, which hide several system calls each, and did not reach the log. `TestEachDiskCallFails` intercepts
the real calls of one thread with seccomp. Failing the first call of each of 356 distinct stacks, with two errors each, took 65 s. Keying by the three innermost functions leaves 101 calls
and 18 s. The log's test fails every call. Neither found a further fault. `close` and `mmap` are not covered.

## Read errors at the start

An `EIO` on the catalog first counted as damage, so that a bad sector would not stop a node for good. The store then removed every generation. With one
voter, or at the last surviving site, one transient error destroyed the only copy. The test of each disk call even allowed that loss.

| Option | Verdict |
|---|---|
| Read again a few times | Any count is a guess at how long a storage outage lasts |
| Start empty on replicas only | A replica's disk is what a restore reads after the voters are lost, and a cut-off site would lose its reads |
| Exit, and change nothing | Adopted first, then dropped. A bad sector stopped a replica until an operator came, and a corrupt catalog still destroyed the only copy |
| **Continue from the manifests, or start empty beside the old files** | Adopted, for corruption and read errors alike |

The catalog holds nothing essential: a manifest's name is its hash. So its loss now costs no download. Without an intact manifest, the empty generation gets the next number
and no catalog. Nothing is moved, the next start reads the old files again, and the commit of a snapshot or a checkpoint is what makes them obsolete.
A node does not retry while it runs, so after a transient error on the only copy it needs a restart.

The other files of a start, tried on a real voter with a symbolic link to `/proc/self/mem`, whose reads fail with `EIO`, or by reading the code:

| File | Before | Now |
|---|---|---|
| The only manifest | The store started empty | The same, but the files stay |
| `cluster-id` | Overwritten, which skips the check for another cluster's data | Exit |
| `diverged` | Ignored, so a diverged state was served | Exit |
| `renderers.json` | Ignored and later overwritten, so `wait` forgot stopped renderers | Exit |
| A chunk with an open staging | Its commit in the log looked diverged, and the log was truncated there | The log stays, and the repair replays it |
| The Raft log | The voter rejoins, and changes no file until a majority readmits it | The same |
| Other chunks, the caught-up record, peers, the spool, a download | Verified again or recomputed | The same |

## The wait for a checkpoint

A full node needs a certified checkpoint beyond its head, and with few writes the leader marks one only after the log retention. This remains. The leader would need a
new report from the node, and a limit so that one disk that another program keeps full does not make the whole fleet write checkpoints all the time.
