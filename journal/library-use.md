# Use of libraries and system calls

## Problem

The simulations replace the disk, the sockets and the page cache by models, so they cannot show that a call does something
else than we assume. A model that wrote none of this code compared each use with the source of raft v3.7.0, etcd's WAL
v3.7.4 and memberlist v0.7.0. For Linux it read `force_page_cache_ra` and measured readahead. The socket calls were
checked from its knowledge of the interface only, not against the kernel's source.

## Defects

| Assumption | What happens | Effect | Test |
|---|---|---|---|
| A new WAL holds the term and vote | `wal.Create` writes no state, and `createWAL` skipped `Save` for a log without entries | A voter that stopped just after installing a marker, or before the first election, read term 0. The witness kept it from voting twice, but it distrusted an intact disk and needed a majority to rejoin. | `TestLogWithoutEntriesKeepsTermAndVote` |
| Raft answers every `ReadIndex` of a leader | It advances pending requests only on a heartbeat response, and answers a lone member's new ones at once | After the removal of the last follower, one unanswered round blocked all later ones: no linearizable read, no staleness bound, and a growing list of rounds | `TestReadsAreConfirmedAfterRemovalOfLastFollower` |
| `MADV_WILLNEED` reads the whole range | Linux truncates it to the larger of the readahead window and the device's request size | Under `MADV_RANDOM`, a cold scan faulted in the rest of a chunk page by page | `TestReadaheadReachesLastPage` |

The first two tests failed before their fixes. The first defect escaped because the simulated disk is `Log.Apply`, and
every test of the real files appended an entry. `TestDiskRecoversRandomWrites` now compares the two.

One call read 8 MiB of a 32 MiB file on a disk whose window is 8 MiB; calls of 128 KiB read all of it. A chunk of 2.5 MiB
fits in that window, so **this disk gains nothing**. The kernel's default window is 128 KiB. On cached data the hint costs
53 µs per MiB instead of 24, once per chunk in a scan of at least 128 items. One run each, on a loaded host.

## Compared without finding a defect

| Library | Requirement or trap | Our use |
|---|---|---|
| Raft | With asynchronous writes, responses follow the sync, in order, and `Storage` has the entries by then | `CompleteWrites` |
| | A member change takes effect when applied, so a lost commit index can revive an old quorum | `computeCommitIndex` derives it from the log |
| | A second pending change becomes an empty entry | One at a time, and only after the term's first entry is applied |
| | Without `CheckQuorum` and election ticks there is no lease, step-down or end of a transfer | `Core` has its own timer for each |
| | A lost snapshot pauses a follower until `ReportSnapshot` | Reported as failed after a second |
| | A heartbeat beyond the log panics, as does a short read context | Both are checked before `Step` |
| WAL | `Save` writes the state last, and does not sync a changed commit index | A new term is saved first, and the commit index is a lower bound |
| | `ReleaseLockTo` keeps the segment that holds the index, and each new segment repeats the state | Only unlocked segments are removed, after the marker is durable |
| | After a failed write, the encoder and the tail are undefined | The log is written to a new directory |
| | The decoder reports a torn record as `ErrUnexpectedEOF`, and leaves the checksum chain to its caller | `readWAL`; the witness decides whether the tail was acknowledged |
| memberlist | It adds a 5-byte checksum beyond `UDPBufferSize` | Subtracted |
| | Our streams need one write, then one read, and a `Close` on every path | True of push/pull, of the fallback ping and of errors |
| | Callbacks hold the node lock | They take only the table's lock |
| | `decodeStream` copies a private message type and two records | They match this version |
| UDP | `UDP_SEGMENT` takes 2 bytes and `UDP_GRO` returns 4; a buffer has at most 64 segments and 65,507 bytes | 52 segments of 1,232 bytes |
| | `sendmmsg` reports an error only for its first message | The rest is sent again |
| | A wildcard socket may reply from another address | The advertised address is bound if it is local |
| Files | `sync_file_range` can consume a writeback error | Used only for a cache with checksums |

## Left as it is

- `wal.Create` panics if the parent directory's sync fails and its own cleanup then fails too. That needs a disk that fails
  within those few calls, and costs a restart.
- After a failed sync, `WAL.Close` leaves its files open until the garbage collector closes them.
- One path with an MTU under 1,280 bytes turns segmentation offload off for the whole socket. That costs CPU only.
