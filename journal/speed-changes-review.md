# Review of the speed changes

The commits from 349a836 to 047b250 had been read only by their authors. A model that wrote none of them read the changes to
the server, looking for wrong answers, lost writes, understated staleness, lost watch events, stalls and unbounded growth.

## Found

| Fault | Fix | Test |
|---|---|---|
| A replica that makes room for a snapshot trims its log, which reads the last block. If that block was damaged, every chunk failed with the same error, so the snapshot that would have replaced the log never finished. | Trimming is optional | `TestInstallationReplacesLogThatCannotBeTrimmed` |
| `apply` published `::ffff:192.0.2.7` as written. Lookups unmap the address first, so the entry never matched. | Stored as IPv4 | `mapped.txt` in `TestLoadReadsEachFormat` |
| The benchmark's host list had its own CSV parser, which refused semicolons, other column orders and empty rows. | It uses `textfile.Table` | `TestParseHosts` |
| Of four mutations of `reportEarlyCommits`, one passed its unit tests and the default random seeds: committing an entry of an earlier term. The code was right. | A test | `TestFollowerDoesNotCommitEntryAcknowledgedInLaterTerm` |

## Ruled out

By reading, unless a run is named.

| Suspicion | Why not |
|---|---|
| A late or reordered acknowledgement commits a truncated entry | The entry, the follower's own acknowledgement and the peers' must have one term, and a term and index identify an entry. |
| An emptied voter counts twice, or shrinks the quorum | Acknowledgements are kept per Raft ID, and a retired ID still counts toward the quorum size. |
| A read or staleness bound omits an early commit | Both come only from read rounds, which wait for every earlier proposal. 1,000 seeds of the consensus faults and 400 new ones of the simulator passed. |
| A write that a follower committed is refused | A proposed write is refused only once the applied log holds another block at its sequence. The forwarding node turns any refusal after an unanswered attempt into `outcome_unknown`. |
| A call to a dead leader without a successor never ends | Writes and linearizable reads always have a deadline. |
| A watcher whose wait ends in the wake queue loses events or blocks the queue | `TestInterruptedWatchersMissNothingAndLeaveNoState` passed 30 runs under the race detector. |
| A difference copies damage from the receiver's own files | With chunk or delta files truncated under a running store, 20 of 20 transfers failed once, marked the store damaged, and then installed the right state. |
| A local checkpoint is served, or changes later manifests | Serving needs a certificate, and the request cutoff depends only on the state and the block time. |
| The block interval grows past 20 ms with the roster | The caller stops counting at 64 sites. |

Rule sets, imports and `sites.csv` were also rewritten as editors and spreadsheets save them. None was misread.
