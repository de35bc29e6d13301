# Voter recovery

The witness described here lost writes, and [voter-recovery-invariant.md](voter-recovery-invariant.md) replaces it.

## Problem

Raft assumes that a disk never forgets. One voter with an empty or older disk can join two lagging voters and elect a
leader that lacks an acknowledged write. Detection must have no false positives either: if a power loss made three
voters distrust their disks, the cluster would need an operator.

The options below were decided by analysis unless a test is named.

## The witness

| Option | Verdict |
|---|---|
| Sync witness and WAL in parallel with the same content | A crash can leave the witness ahead, which looks like a rollback. |
| Sync them in sequence | Exact, but two syncs per commit. |
| Write the witness after the WAL's sync, and sync it during the next WAL write | Chosen. One sync per commit; exact after a process crash; one group commit behind after a power loss. |

The first design recorded the last index of the log. A new leader may truncate the log, so a crash between the two files
would again look like a rollback. The witness records the highest index *acknowledged in the current term*, which only
grows.

Copies are detected by inode and creation time. File systems reuse inodes, and the change time also moves with
`chown -R`, which would make all voters distrust their disks at once.

## Asking peers is not enough

Only the leader knows what a voter acknowledged, and only in memory. With a write on A (leader), B and C, A down and C's
whole machine rolled back, B is reachable but knows nothing about C. So a voter that has just started also withholds its
vote from any candidate whose log is behind that of a reachable voter, until it commits a new entry.

## etcd's WAL

- `Save` writes the hard state after the entries. A torn write could leave a new leader's truncation under the old term,
  which the witness reads as a rollback. A new term is now synced first (`TestTornWriteIsNotDamage`, all 64 subsets of
  six sectors).
- The checksum omits the record type. One flipped bit turns a state record into a valid empty entry that replaces the
  last block (`TestFlippedBitIsDetectedOrHarmless`, every bit of a small log). Entries now always carry the data field.
- `ReadAll` panics on some inputs, returns nothing after a checksum error, and revives a truncated suffix when the
  snapshot is at the truncation. The reader uses the library's decoder directly.
- After a failed write the tail is unknown and `Close` keeps the file locks. Torn tails, full disks, received markers
  and new IDs all use one path: write the in-memory log to a new directory and switch to it atomically.

## Rejoining

Removing the old ID at once would, with two voters recovering, leave three voters and acknowledge writes with two
copies. The old ID stays as a silent voter until the learner has caught up.

**Bug found by `TestVouchRestoresMajority`.** Three voters lost their disks. The leader had not noticed yet, and
appended one voter's request for a new ID. After that voter was vouched for, the old entry committed and retired the
vouched ID, and the majority was lost again. A leader now admits a learner only after the other voters have proved a
majority since the request.

**Gap found by reading.** After a vouch, gossip may have put a store ahead of every remaining Raft log, and a leader
that required them to be equal would never start. It now continues from its store, which also keeps those writes.

## Can the tests fail?

Ten rules were removed one at a time.

| Removed rule | Caught by |
|---|---|
| Compare the log with the witness | `TestUntrustedDiskDoesNotVote`, `TestFlippedBitIsDetectedOrHarmless` |
| Defer to a reachable voter's longer log | `TestOlderMachineImageDefersToReachableFollower` |
| Persist a revocation | `TestOlderMachineImageIsRevokedDurably` |
| Tell an unused bundle that the cluster has formed | `TestUntrustedDiskDoesNotVote`, `TestClusterFormsWithMajority` |
| Keep the old ID in the quorum | `TestRecoveryKeepsQuorumSize` |
| Accept a marker only when the store is durable | `TestMarkerWaitsForStore` and 11 others |
| Sync a new term before its entries | `TestTornWriteIsNotDamage` |
| Require the data field | `TestFlippedBitIsDetectedOrHarmless` |
| Request votes only with a durable term | Nothing at first; now `TestCandidateRequestsVotesOnlyWithDurableTerm` |
| Ignore pre-votes while a leader is heard | Nothing at first, because under load the cut-off follower's log was too short to win; `TestBrokenLinkCausesNoElection` now starts idle |

The 12 default seeds of the randomized test caught only the marker rule, so the scripted scenarios are what guards the
others.
