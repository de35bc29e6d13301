# Testing the fixes since 40c47cac

Independent testers (models) tested the release, and then each group of fixes. A tester of fixes got the commits and the behaviour that users should see, and nothing about what was thought safe.
Each find has a script on real processes and a control. Its cause is in [bugs](bugs/README.md).

## Results

Three testers of the release found 22 bugs. They stopped after about 33, 40 and 56 minutes. Eleven testers of fixes found 86 more, in 12 to 30 minutes each.
**About half of all finds, 55, were regressions that a fix had caused.** Every group of fixes had some, and so had most second rounds. Most were in rules that guess, or that withhold:
which keys of a rendered file depend on each other, whether a prefix is misspelled, whether a site has diverged, and which upstream is faster.

Of the 108, 27 are still in the [known issues](../docs/known-issues.md), some of them narrowed. One fix was [undone](bugs/rule-sets/single-key-overrides-use-up-records.md).
These open bugs are regressions from 40c47cac. Each was kept because the bug that its fix removed was worse.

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
