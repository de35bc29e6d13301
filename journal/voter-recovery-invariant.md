# The invariant of voter recovery

This revises [voter-recovery.md](voter-recovery.md), whose witness lost acknowledged writes.

## Problem

The first witness held the current term and the highest index acknowledged in it. A log passed if its term was higher, or
if its term was equal and it was long enough. Both halves were reproduced on real processes as lost writes:

- A former leader has 130 uncommitted entries and has stepped into the next term. It replaces them by a few new ones and
  acknowledges those. Its directory is rolled back. The term is equal and the log is longer, so it passes. The next heartbeat
  then commits the outdated entries, because Raft trusts a heartbeat's commit index.
- A term without entries resets the recorded index to 0. A restart rewrites the WAL with the term first, and a zeroed sector
  reads as a torn tail. The term is equal, and any length passes.

The wrong guess behind both: "an index that only grows within a term avoids the false alarm after a truncation". It does, but
it no longer identifies any entry. Ten removed rules had each been caught by a test, which showed that the rules were
needed and not that they were sufficient.

## Options

| Option | Verdict |
|---|---|
| Add the entry's term, keep "a higher term passes", and write the WAL's state last | Rejected by analysis. It holds only if every readable prefix of the WAL is a state that the log once had. That depends on the library's record order, on segment cuts, and on the snapshot file being as old as the WAL. |
| Require the last entry to be at least as up to date as the recorded one | Rejected by analysis. A new leader may replace a tail by entries of an *older* term, so an intact voter would fail after a crash. |
| Require the recorded entry without exception, and move the witness back before a truncation | Chosen. One more sync per truncation, which needs a change of leader. The argument does not mention the WAL's format. |

The witness used to be synced during the next WAL write. After a power loss it could then be one group commit behind, and
damage to exactly that commit, the likeliest place, went unnoticed. It is now synced before the acknowledgement.
`BenchmarkCommit`, five voters on one virtual disk, alternating runs, on a host with a load average of 90 on 32 cores:

| | Before | After |
|---|---|---|
| 300 B, one at a time, p50 in ms | 1.43, 2.07, 1.33 | 1.96, 2.72, 2.30 |
| 16 KiB, one at a time, p50 in ms | 1.86, 2.54, 1.95 | 3.21, 3.34, 2.49 |
| 16 KiB, 64 in flight, MB/s | 49, 45, 62 | 49, 43, 46 |

That is 0.5 to 1.4 ms per commit, against round trips of 20 ms and more between real voters. Not tried: starting the next WAL
write while the witness syncs, which would help throughput and not latency.

## The search

`TestDiskFaultSearch` runs the production `Core` and files through every sequence of seven actions. For each, it restores
the directory from after every flush, and applies to each file in turn: removal, each older version, and truncation, zeroes
or garbage at each sector. Its oracle is built from the voter's responses only. It also requires a trusted disk after each step
of each flush. Segments are 2 KiB there, so that short histories span several.

| Code | Depth | Histories | Faulty disks | Votes without a promised entry | Time |
|---|---|---|---|---|---|
| b42310f | 2 | 57 | 4,433 | 102, in 32 histories | 1.4 s |
| Now | 3 | 400 | 40,983 | 0 | 14 s |
| Now | 4 | 2,801 | 363,427 | 0 | 99 s |

For b42310f the test was changed only in renamed identifiers and by dropping the check between steps. Its shortest findings are the
two faults above: `["new term" "replace tail"]` with the directory from flush 2 of 4, and `["new term"]` with sector 1
zeroed. It also found two unknown ones: the same rollback past a received snapshot, and `["vote"]` with a zeroed sector.

The search covers one follower and one faulty file on top of a rollback. Leaders and elections are covered by
`TestRandomFaults` (600 seeds passed) and scripted tests.

## A withheld vote

A voter that has just started refuses a candidate that is behind any reachable voter. If that voter could not win, nobody did.

| Option | Verdict |
|---|---|
| Give up after a timeout, or ignore voters that reach no majority | Loses a write when the starting voter is an old machine image and the other holds the only copy. |
| Restart Raft on a copy of the other log | Rewrites and reapplies the whole log. |
| Pass the other voter's entries to Raft as an append from an ID that no member has | Chosen. Raft does the matching, and its response goes nowhere. Writes resumed 1.6 s after the restart, instead of not within 40 s. |

## Where the witness is

| Option | Verdict |
|---|---|
| Always beside the data directory | Beside a container's volume that is not persistent, and restarting all voters would need an operator. |
| `--witness` in the systemd unit | `restore` and `member vouch` would write elsewhere unless given the same flag. |
| Beside the data directory if that directory exists, else under a new name in the bundle | Chosen. The bundle's `witness` is only read, which also migrates version 1. |

The price: the permission to form a cluster is no longer used up, so it applies again to a voter that loses both its data
and its witness. Five voters written by b42310f and killed took writes 0.8 s after starting the new build, and none rejoined.

## A diverged node

The first version refused reads once gossip or Raft met a contradicting block. Its test failed on a loaded host. The likely
cause, found by reading: a replica that is far behind jumps ahead in gossip, and meets the contradiction while applying
spooled blocks. The store now reports every refusal itself, and the test passed 8 of 8 runs at a load average of 300.

## Scheduling delay

One pause of 1.5 s raised the election timeout by 2 s, decaying over 40 s: failover 5 s later took 3.0 s of virtual time. Now a
delay counts for 300 ms unless it recurs, and that failover takes under 1 s. `BenchmarkStarvedHost` rose from 0.2 to 1.0 elections
in ten minutes (five seeds), presumably because each voter must now see two delays first.

## Can the tests fail?

The WAL library owns its file, so the tests point the open descriptor at `/dev/null`, where only a sync fails.

| Mutation | Caught by |
|---|---|
| No sync of the WAL; no sync of the witness | `TestFlushSyncsEachFile`, `TestLeaderCommitsOnlyAfterItsFilesAreSynced` |
| The witness advances before the WAL | `TestDiskFaultSearch`, `TestFlushSyncsEachFile` |
| Writes are reported complete before the flush | `TestLeaderCommitsOnlyAfterItsFilesAreSynced` |
| The leader counts itself before its sync | That test and `TestLeaderCountsItselfOnlyAfterItsSync` |
| The witness is not moved back | `TestDiskFaultSearch`, `TestTornWriteIsNotDamage` |
| The entry's term is ignored, or only in heartbeats | `TestRollbackToUncommittedTailIsDetected` |
| No vote is withheld | `TestWithheldVoteWaitsForFetchAndSaysWhy` |
| Outdated entries may follow a snapshot | Nothing at first, because the search does not compact; now `TestOutdatedTailAfterSnapshotIsNotTrusted` |
| A fetch replaces entries within a term | Nothing at first; now `TestFetchedEntriesAreNotAcknowledged` |
