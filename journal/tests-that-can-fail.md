# Tests that can fail

## The problem

A review changed the server of b42310f in nine ways, one at a time, and every test still passed. It removed the `fsync` of the
Raft log, the witness and the block log. It made every linearizable read fail, let a damaged store propose, certified a
checkpoint on one voter's word, kept a leader without a sequencer, skipped the majority's time, and let any token change the
voters. CI ran 3 of 44 fault scenarios. The simulator's seeded bugs were `if` statements in its own driver, so they showed
that the checks worked but not that they reached the production code.

## Noticing a missing fsync

The store's formats are about to change, so the mechanism must know no file.

| Option | Verdict |
|---|---|
| An injected file system, as in Pebble | Not built. etcd's WAL and renameio open their own files, the store maps its chunks, and commands are other processes. It would also put an interface into every package that touches a disk. |
| `strace`, with rules such as "no rename of an unsynced file" | Not built. Rules need a list of the files that may stay unsynced, which is knowledge of the format, and they check calls instead of recovery. It also needs a program besides Go. |
| The `power-loss` scenario, which shuts down ext4 | Kept, but it is not enough. It needs root, samples a few instants, and ext4 commits unrelated names with any `fsync`, which hides a missing directory sync. |
| **A seccomp filter that reports each sync to the test** | **Chosen.** |

The test process installs the filter on itself, and its children inherit it. While the caller is blocked, a goroutine copies
the file's content or the directory's entries. A snapshot then has two versions of every inode, and an image picks one of
them for each file and each name. The oracle is the product's own recovery. It is about 500 lines and needs no privileges.
The block log's test takes 0.7 s and the store's 5 s.

It found one real omission on its first run with whole nodes. etcd's `wal.Create` syncs the segment and the parent directory,
but not the directory that names the segment. All three founders came back with "the Raft log ends at term 0, index 1, but
term 2, index 6 was acknowledged". The witness kept that safe, but the cluster was down. ext4 hides this, and POSIX does not
promise it. `createWAL` now syncs the directory.

Wrong guesses:

- Restarting voters from a copied image failed, correctly: a voter recognises a copy of its directory by the inode. Whole nodes
  therefore use `CutPower`, which reverts the files in place.
- A test for a directory's creation passed without the sync, because a later step synced the same parent. Such masking is why
  every sync is mutated instead of being trusted to a test that looks right.

The first model had no torn writes, and no process crash followed later by a power loss, where the restarted process takes what it
finds in the page cache for durable. Each scan of images now ends with one that has half of the unsynced sectors, and
`TestPowerLossAfterACrashBeforeEverySync` restarts the store at each sync before it cuts the power. Neither found a bug. A voter's Raft
files have no test of the second kind, since a voter refuses a copied directory; each start writes its log and witness anew. Inode metadata is not modelled.

## Mutations

`test/mutation` compiles each bug in with `go test -overlay`. `GOFLAGS` carries the overlay into the builds of the `epilog`
binary. A failed build does not count as a detection. Packages are found by name, so the mutations survived the move of the
whole tree. One pattern broke when long lines were wrapped, and spaces in patterns now match line breaks.

| Mutation | Detected by |
|---|---|
| Every linearizable read gets `no_quorum` | `TestGuaranteesHoldUnderFaults`, check `availability` |
| No key expires | The same, check `expiry` |
| A damaged store proposes | `TestRunnerProposesNothingFromDamagedStore` |
| One voter certifies a checkpoint | `TestCertificateNeedsMajority` |
| A voter without a sequencer keeps leading | `TestWritesResumeAfterSequencerStops` |
| The majority's time is not fetched, or is ignored | `TestBlockTimeResumesFromMajorityTime`, both |
| Any token changes the voters | `TestLeaderRefusesMemberChangesOfOtherTokens` |
| A replica never syncs its log | `TestReplicaServesStaleStateAfterPowerLoss` |
| A follower acknowledges before its sync; a proposal counts as committed | Simulator, `durability`, both |
| A read needs no quorum | Simulator, `linearizable reads` |
| A confirmation dates from its completion | Simulator, `staleness` |
| Committed request IDs are forgotten | Simulator, `retries` |
| An unknown outcome is reported as a refusal | Simulator, `refused writes` |
| A new leader finds no expiring key | Simulator, `expiry` |
| A node is current from its start | Simulator, `readiness` |

The simulator's `committed prefix` check lost its seeded bug. In production code, publishing before the commit is reporting a
commit, and `durability` fails first.

The syncs are found in the syntax tree, so a new format's syncs need a test from the day they are written. There were 44.
The first set of tests detected 36.

| Calls | Count | Detected by |
|---|---|---|
| `fsutil` | 4 | `TestWriteFileAtomicSurvivesPowerLoss` |
| Block log: segments, their names, removal, truncation, its directory | 5 | `TestPowerLossKeepsSyncedBlocks` |
| Store: chunks and catalog, directories, links of a snapshot, the log before a checkpoint, in `Sync`, in `Close` and after a snapshot | 8 | `TestPowerLossBeforeEverySync`, `TestCreatedStoreSurvivesPowerLoss` |
| Keys, certificates, bundles, the first witness, backups and exports, restore plans, restored data, rendered files, the data directory | 13 | `TestCommandsSyncTheirFilesBeforeTheyExit` |
| Raft: the first segment's name, the snapshot file, the witness's slots | 3 | `TestAcknowledgedWriteSurvivesPowerLossOfEveryVoter`, `TestFlushSyncsEachFile` |
| The cluster ID, the record of a catch-up, the list of peers | 3 | `TestReplicaServesStaleStateAfterPowerLoss` |
| **Survived at first:** purged segments, the Raft and witness directories, a restore's new voters, a recorded divergence | 5 | Tests added for each |
| **Exempt:** the empty identity file, the directory of the list of peers, an early sync of a rendered file that is repeated | 3 | |

The list of peers is exempt too. It is only a hint, and its detection depended on whether it had been written yet.

Moving attestation out of `node` to test it exposed a lost update. The leader recorded a certificate as proposed even if the
sequencer had not begun its term and dropped it, so that checkpoint had none until the next checkpoint or term. This was found
by reading, and has a test.

## Demanding successes

| Option | Verdict |
|---|---|
| Every operation succeeds while there is no fault | No. Every link loses 5%, leadership moves to its preferred region, and clients find dead connections after a restart. |
| One success of each kind in the whole run | Kept, in `coverage`. It misses a server that never recovers from the first fault. |
| **Over half of each kind succeed, in each healthy period and at each node** | **Chosen**, with 5 s of load after the last recovery, so that every scenario ends in such a period. |

The `freshness` check used to excuse any error of a linearizable read, and a timeout of any etcd read at a past revision. The
client now records whether a read needs the leader, and only those reads may time out or get `no_quorum`.

Expiring keys are outside the model, because the checker cannot know the index at which a key expires. They have their own
prefix, and ten a second are read at half their `ttl` and 3 s after it.

The feed is open-loop, since a closed loop of 16 writers can never build the backlog that stopped the leader. Before the
leader's fixes, `backlog` failed: during the 80 MB transaction the feed stopped for 6.8 s, and 11 keys outlived their bound.
That host was overloaded, but unrelated writes stopped for only 1 s meanwhile. After them, the longest stops were 0.46 s at a
leader kill, 0.97 s with two voters paused, 1.4 s after both, and 0.27 s during the transaction, which took 12.6 s.

Wrong guesses:

- A dial into a network namespace takes a thread. A failover under the feed made thousands of dials, and loopback dials timed
  out. Each client now makes eight at a time and keeps its connections.
- Rule sets had the same timeout of 1 s as small writes. At the `overload` scenario's 4 Mbit/s one takes about that long to
  stage, and 0 of 54 committed. They now have 3 s in that scenario, and [at first had it in all](promise-check.md#changes-to-tests).
- One process ran several scenarios, each with its emulated network and its checker. CI now gives each its own.

The scenarios need the cores that they ask for. With other work holding the host's load average at 200 to 300 on 32 cores, 7 of
the 24 runs that finished failed. They failed checks that depend on speed, and none gave a wrong answer.
All seven passed when they were run again at a load average of 60 to 150, two or three at a time.

CI was first to run the scenarios on any machine, at lower rates below 8 cores. That does not work. At those rates `backlog` still
used 6 cores, and `overload` and `mass-rejoin` 3, and the first two failed when pinned to two shared cores. A smaller machine now
skips the step and says so.

## After the data path was rebuilt

The mutation run noticed three regressions in the tests themselves.

| Finding | Cause | Change |
|---|---|---|
| Removing the replica's periodic log sync went unnoticed | The record of the last confirmed state now syncs the log too, every 10 s, so the first sync only keeps writeback steady | The mutation disables `Store.Sync`, which both use |
| A read without a quorum went unnoticed in 400 seeds | It shows in 3 of seeds 0 to 1,499, the first being 688 | The search runs on every core, for up to 5,000 seeds. The simulator is weak here: few of its reads reach a deposed leader |
| Two removed syncs hung a power-loss test | It waited for an index that the store had lost | It checks the index first |

## Ten bugs from a reader who had not seen the tests

A model that had read none of the tests wrote ten one-line bugs from the production code alone. The tests of the nearest packages detected four, `test/recovery` two more, and four survived.

| Survivor | Test that now detects it |
|---|---|
| A diverged node serves a revoked token | `TestDivergedNodeAnswersOnlyUnconditionalReadsOfValidTokens` |
| `DEL` trusts the local state that a set is empty | `TestLeaderRefusesDELOfASetThatTheLocalStateLacks` |
| Making room for a snapshot truncates the chunks that it shares with the base | `TestDiscardedStateKeepsTheChunksOfTheSnapshot` |
| A site whose checkpoints fail slows the log | `TestFailingCheckpointsDoNotSlowTheLog`. The condition moved from the node into the store, where a test can lower the memory limit |

Each survivor needs two conditions at once, and the tests had each condition alone. The same review stopped the shards of both feeders of a leaf in the simulator. The leaf kept them, because a
block that needed a pull counted against no parent, and was up to 3.05 s late. It now replaces them, and was at most 2.4 s late in three seeds.
