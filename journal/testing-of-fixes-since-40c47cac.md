# Testing the fixes since 40c47cac

Independent testers (models) tested the release, and then each group of fixes. A tester of fixes got the commits and the behaviour that users should see, and nothing about what was thought safe.
Each find has a script on real processes and a control. Its cause is in [bugs](bugs/README.md).

The first four sections describe commit 6190fed2. [The last](#after-6190fed2) has what followed, and what is still open.

## Results

Three testers of the release found 22 bugs. They stopped after about 33, 40 and 56 minutes. Eleven testers of fixes found 86 more, in 12 to 30 minutes each.
**About half of all finds, 55, were regressions that a fix had caused.** Every group of fixes had some, and so had most second rounds. Most were in rules that guess, or that withhold:
which keys of a rendered file depend on each other, whether a prefix is misspelled, whether a site has diverged, and which upstream is faster.

Of the 108, 27 were still in the [known issues](../docs/known-issues.md), some of them narrowed. One fix was [undone](bugs/rule-sets/single-key-overrides-use-up-records.md).
These open bugs were regressions from 40c47cac. Each was kept because the bug that its fix removed was worse.

| Regression | Harm |
|---|---|
| A contradicted site serves again after a restart with `--serve-stale-on-start` | A wrong answer |
| A moved voter's previous host can keep it out | No writes, if another voter is down too |
| An upgraded `render` stops beside the key `default`, and many omitted keys delay it | Late blocks |
| A withheld key holds back one that it contains, and after a long stop every change of that time | Late blocks |
| An upgraded follower refuses a new `render` with another site's token | A refusal |
| A large rollout cannot finish after its guard changes, beside temporary puts | A timeout |
| Puts are refused during an import on a disk with little to spare; a staging can keep a narrow site stale | Refusals; lag |
| A leader of 512 MiB refuses a large change whose rollback it could not hold | A refusal |

**No tester has seen** the last fixes: those of the archive's and the leader's memory's regressions, the third round of `render`, Lua, `/v1/authorize` and followers, the restore plan's `scopes` and learners, and the recheck of a flood.
The fixes of the Lua cache's name and of a registered `render` at an upgraded follower have no Go test; only the testers' scripts checked them.

## Records of clients

| Build | Faults | Writes | Result |
|---|---|---|---|
| 40c47cac, a tester's runs | 660 | About 119,000 | No lost write and no wrong read |
| Shortly before the last fixes, all kinds of fault, 150 s | 61 | 23,787 acknowledged | No violation |
| The same, with seven restores and a vouch | 29 | 7,686 acknowledged | One unexplained report |

The last run first had 148 more reports, all after the vouch. The checker's model still kept rollouts through a vouch, which now aborts them; with that line changed, the same record has none of them.
In the remaining one, a Go client's linearizable scan spanned a restore, and succeeded although the restore had lost the client's highest index. A watch of the same client may have received the one `HistoryMismatch`,
after which the client forgets that index. The record does not show whether it did, and it has not been repeated.

One tester saw two reads of an older value under random faults, before its script told failed puts apart. In 151,016 reads of a similar load, all 18 such reads were of puts with an unknown outcome that committed later. The two themselves were not kept.

## Changed tests

The testers compared each changed test with its predecessor, mostly by reading. The fault harness's changes were judged as strict. Most weaker ones were restored. These remain:

| Test | Why it is weaker |
|---|---|
| `TestAgeOfTheLogIsProvedAcrossAnOutage` | One voter's proof no longer counts alone, so it supplies wall clocks that confirm it |
| `TestAuthorizeTellsAnEmptyListFromAMisspelledOne` | A wrong prefix that resembles no list is accepted again, which is a known issue |
| `TestLeaseOfAnEarlierHistoryIsUsableOnlyWhileItHasAKey` | A lease that keeps one key is renewed again, which is a known issue |
| `TestVoterWithAnOutdatedLogAnnouncesItsAddress` | It allows for the new delay of a takeover |
| The tests of incompressible batches | They have the narrow link again, and check 0.5 s on a wide one in only one case |

Nobody has checked `TestReloadRotatesAuthority`, which now rotates to a successor of the same cluster. The simulator still starts every cluster at index 1.

## Untried leads

- Leases, archives and retention across a real restore or vouch, with founded indexes; a finishing rollout at a vouch.
- Five voters under faults beside the new rules of stages, `render` and admission. Those testers used one voter.
- Open watches at a contradicted node; a previous host in a fleet of both releases; the memory of `--check` with a large Raft log.
- Checkpoints of over 10 s on nearly full disks, which may refuse a transaction as `too_large`; quotas.
- Floods from several tokens; voters with unequal memory; slow clients beside many watches.
- An upgraded, cut-off replica of 320 MiB with `--serve-stale-on-start` once answered 404 for keys that it had served.

## After 6190fed2

| Tested | Testers, and minutes each | Finds | Regressions among them |
|---|---|---|---|
| 6190fed2: the core, the operator's tools, and the clients | 3, about 47 | 7 each | 5 |
| The fixes of its known issues and of those finds | 8, 20 to 30 | 47 | 28 |
| The second fixes of vouches and of proxies | 2, about 20 | 14 | 7 |

**The numbers have not fallen.** Every tester found something, and so did the [review of eased tests](review-of-changed-tests.md), which found two bugs. A vouch that waited for a stopped voter came from a tester's lead, and two more bugs from CI.
Regressions were again in rules that guess: the kind of a link's loss, where an address begins in a key, and the memory of a schema. One fix was undone in part: a request over 1 MiB [logs its deletions of absent keys](bugs/admission/large-deletion-restarts-and-kills-leader.md) again.

The table of regressions above is closed, except that one bad key still withholds a long stop's changes after a deletion, and that a contained key passes only with `--lookup exact`.
The unexplained scan was [a watch that took the client's one error](bugs/go-client/watch-takes-the-only-history-mismatch.md), and the 404s of the upgraded replica were a replay that ended early.

**No tester has seen** the second fixes of followers, slow hosts, reloads, memory, the archive and addresses in keys, or the third of proxies and vouches.
The tester of the fixes for followers and access did not run those of full and stalled disks, the audit, diverged sites or Patroni.

### Records of clients

| Build | Runs | Faults | Acknowledged writes | Result |
|---|---|---|---|---|
| 6190fed2 | 16, with 36 restores or vouches | 1,525 | 189,267 | No lost write. Two final checks failed for [a delayed poll](bugs/sites/delayed-poll-revives-crashed-follower.md), and two runs met documented behaviour. |
| After the first fixes of vouches | 1 | 70 | 20,767 | No violation |
| After their second fixes | Not counted | 98 | Not counted | No wrong data |

With restores and vouches, the later two testers each got eight `not_stored` answers that their checker did not expect. They resemble a scoped follower's answer to a token that it cannot check; nobody has confirmed that.
The record checker is not yet part of the project or of CI.

### Weaker tests and doubtful proofs

- `TestBlockPassesAWithheldKeyThatContainsIt` passes only with `--lookup exact`. The port of the script for `/v1/authorize` is weaker, because an empty list without a guard is now refused.
- `TestFollowerThatStopsDuringAReloadLeavesItsSite` repeats its set-up if its signal comes after the `exec`, which is a known issue.
- One mismatch of test/ownership under clock faults, at seed 24, is unexplained. Six reruns passed.
- Testers refuted or narrowed the proofs that a stolen key, a lease that loses a key, a rehearsed restore and an old client's failover cannot be fixed. Their [open entries](bugs/open/README.md) name the designs to try.

### Seen, without an entry in the known issues

- A `member remove` that is sent to the last voter of 2d8a7d4 itself still fails; upgraded nodes refuse it with the remedy.
- A diverged follower recovers by itself only once the cluster's log is longer than its own. A contradiction older than the leader's log counts as a divergence.
- The search for overridden keys in a page of `history` ends after 10 s, and later entries then lack that member without a mark.
- Ten missing segments give an archive ten gaps. A proxy that queues a follower's subflows instead of refusing them is not detected.
- Seen once: `overloaded` for the `GET` after an ended `EXEC`; an `incomplete` verify beside followers of both releases; a failed `upstream-failover` beside another scenario on four cores.

## After 2592fb64

Five independent testers (models) read and tried the changes for speed and the further fixes, for 15 to 30 minutes each.

| Part | Finds | Regressions among them | Now |
|---|---|---|---|
| Proxies | 4 | 2 | Fixed |
| Vouches, watches and leases | 6, and one lead that was confirmed | 1 | Six fixed; `min_index` of a forked log is open |
| Followers' batches and copied checkpoints | 2 | 2 | Fixed |
| Catch-up, gossip and the yield of reads | 0 | | Three replaced tests were weaker, and assert rates again |
| The second fixes of proxies and vouches | 2 | 1, of a fix | Open |

**No tester has run** the prefetch on busy hosts, the second fixes of followers, or the second fixes of vouches beyond lease renewals in ordinary use. An engineer (a model) reviewed the prefetch by reading.

Leads that nobody has reproduced:

- A site on a narrow link with at least 0.7 spare cores loses its hold on inclusions as soon as it stops counting. A node of 40c47cac can hold 96 MiB of attachments under a newer leader. The bound on them ignores a resized control group.
- With blocks of 5 ms, a starved replica whose gossip resumes receives 5 to 12 MB/s of pulls.
- The age of a readback omits its report's time in transit. Containers of different sites that share one Lua cache fail waits. An upgraded template treats keys that differ only in backslashes as equal.
- One `Get` at a lost index lets the Go client resume a watch of an enclosing prefix without a log ID.
- A panic in a loop that defers a wait for its workers, as that of catch-up does, can hang the process instead of ending it.
