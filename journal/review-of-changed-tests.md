# Review of the tests that were made easier

Between 2d8a7d4 and 40c47cac, tests and CI steps were changed after failures, without an independent check. A model that wrote none of those changes read each commit and judged it.
The runs below had eight cores of a shared machine, and often other tests beside them.

The review found one product bug, which is fixed, and one departure from the manual, which is a known issue. It also found one gap in a checker. Three earlier failures stay unexplained, and a new one has only a likely cause.

## Restored, or replaced by a strict form

| Change | Verdict | What was run |
|---|---|---|
| 546fb151: the workload drops idle connections after 10 s | **It hid a [product bug](bugs/http-api/unused-connection-closes-before-idle-timeout.md),** which is fixed. The workload has the Go client's 60 s. | Two new tests failed before the fix. |
| 6f4ebb9c, cedf2c71: the checker accepts any deletion of an absent key that a write names | Narrowed to a prefix deletion and to a key that a rollout stages. **That last case [departs from the manual](bugs/http-api/watch-gets-deletion-of-absent-key.md),** and is now a known issue. A version of the base may still repeat any deletion under its prefix, which is wider than the other known issue. | Without the case of staged keys, two of two runs of `rollout-follower-restarts` failed `watches`. With it, the second history and four further runs with overlays passed. |
| c9030d18: CI's rollout scenario has no followers | Restored: CI runs `rollout-follower-restarts`, whose follower links lose packets again. | Seven of seven runs passed in 23 to 28 s, beside the two above, which failed no other check. With nodes built for the race detector it fails `availability`, so a lack of CPU can fail that check. |
| a563a15c: `interrupted-upgrade` allows any election when the old voter returns | The old check was wrong, but dropping it went too far. It now allows one new term, and only if the leader has logged a return to the preferred region. | The old check failed, with exactly that transfer in the log. The new one passed two seeds. |
| 1d566645: the test of an interrupted removal repeats each step until it succeeds | Restored without retries. It first waits until every founder votes. | 30 of 30 runs passed with the race detector, on the disk. |
| 2d93379f, 6364aab4: the ownership test excuses slow and indefinite commands | Valid, but unbounded. The 1 s now counts only the command, not the reads after it. A tenth of one kind without a definite outcome fails the test, as does a kind that is always excused. | Six seeds had 0 to 4 indefinite commands in about 1,500. Three seeds passed on two cores. |
| 4f7be519: the test of a collapsing uplink discards its first 12 s | cffc097d has fixed the product. Its test measures all 17 s, with and without loss. | It passed. |
| 7e46036c, 3356623e: follower links lose no packets in three scenarios | e4abeabb has fixed the product, and no scenario removes that loss any more. | `upstream-failover` passed. |

The tests of c5e0326f, and the rebuilt cluster of 2392879a, were restored together with fixes of the product, and were not reviewed again.

## Kept

| Change | Why | What was run |
|---|---|---|
| 74fd3e56: a follower's lost writes are made faster | The test asserts that the follower never reports a lost write as current. Its timeout had also assumed that recovery is quick. It is not: the follower waits until the cluster's log is longer than its own. That takes a voter's return to an older machine image, which no design detects. The node refuses reads and names the remedy, and the manual now states the wait. | With 20 lost writes it recovered in 8 s. With 5 s and 15 s of them, at up to 100 a second, an idle cluster had not passed it after 90 s. It never called a lost write current, and refused reads when asked after 6 s. After a vouch, the 15 s did not delay it. |
| 3309444a: the log is trimmed before the followers start | The old order was wrong, since a snapshot leases the log after it. The test still requires a checkpoint that the follower has written. | Read only |
| ff149959, be20c991: followers are exempt from freshness during a restore, and without a healthy upstream | Neither can be fresh. Each exemption ends with a bounded recovery, as for any disturbed node. | `follower-restore` and `cut-off-canary` passed. |
| 527b76c8: `rollout-snapshot` has no followers | It waited for a scoped follower to trim keys that it never stores. | `rollout-follower-snapshot` passed over lossy links. |
| 4a0b1861: a deletion may or may not remove a value whose deadline may have passed | The manual says so, and the checker cannot see the leader's clock. | The runs with overlays above |
| 6c8351f8, 6b9af858, 868b2df7: the ownership model accepts a lost input, either fate of a hidden value, and exit code 4 beside an unmark | The page states each. One answer must hold for the whole replay. The choice of 5db24d28 did hide a bug, and is gone since 25d3d3ef. | See below. |
| 3f7ce11a: the test voter retries a write while its loop is stalled | Only that fixture writes its store in the sequencer's loop, and a real node retries too. | Read only |
| 2392879a: the tests of an etcd client's 4 MiB limit and of a cut-off majority assert the limit | A server cannot see that limit, and a cut-off majority cannot know of a restore. | Read only |
| 4170401b: the test of an import's reserved rate is deleted, and three modelled bounds are wider | It demanded 1.75 times the rated load of a site without spare CPU, which would then pass 3 s. Freshness is the stronger promise. The wider lags belong to a model that now has the real guaranteed rate, and stay under 3 s. | Read only |
| 86f3ec6c: the `dense` profile has fewer sites on a host, and longer windows | It changes no verdict: the run failed again, and the manual says so. | Not run |
| e690b8d2: the publication benchmark does not verify its narrow replica | That replica is meant to be behind. The narrow-link scenarios verify such a site in full. | Three of those passed. |
| b478f7aa: the benchmark's random faults spare a follower's last upstream | It would otherwise demand freshness of a cut-off node. | Read only |
| 5d5fd8ae, b2aebc8e, 809c8f42: two warnings are allowed, a test sleeps for 1 s, and a workload changes | The warnings are true, and the other two remove a race of the set-up. No bound changed. | Read only |
| 127d6f88: the search for a stale read skips the staleness check | It applies only to the search for one seeded bug, which must still fail its own check. | All 12 mutations of the simulator were detected. |
| 18e50596, 7801fd3e, f0f823ea | 06f87650, 125f3cbf and 97e3a1cc have undone them. | Read only |

## CI's steps

| Change | Finding |
|---|---|
| 188dd0f6, ae5ac37f: the race tests run in memory, and fewer at once | The 18 packages under `node`, `consensus`, `service` and `api` passed once with the race detector, on the disk and eight at a time. That disk was not stalling, so this does not cover the syncs of 0.7 s. `run_tests` covers the disk. |
| f0218a64, 4021b6f1: two scenarios at once, not three | `leader-with-replicas` passed three times alone, and six times with three at once on eight cores, which is four times as dense as in CI. |
| f0218a64, 8851c49c, 4a1e16d5: the race detector skips the simulations and most of `test/` | The simulations have one goroutine. The tests under `test/` built their nodes without the detector, so skipping them lost little. With `GOFLAGS=-race` the nodes get it too. `test/api` (23 s), `handover` (89 s), `sites` (155 s) and `follower` (253 s) passed that way, and neither they nor one fault scenario reported a race. |

## Failures without an explanation

| Failure | Result |
|---|---|
| The ownership model, at a pruning rollback | By the commits, a product bug: 7801fd3e excused it, and 125f3cbf fixed it and made the model strict again. The trace is lost. |
| The ownership model, at a `diff` under a freeze | By the commits, the checker: `diff` reads the keys and the freezes in two requests, which 6c8351f8 allows. The trace is lost. |
| The ownership model, in one of 12 new seeds with clock faults | **A gap in the checker.** A `del` came at about the deadline of a hidden entry, and a later `apply` committed nothing. The checker tried both answers only for a hidden temporary value. A new script failed in the same way, and passes now. Another requires the commit if the entry is alive. |
| The ownership model, in one of 10 further seeds (24, with clock faults) | **Open, and probably the checker.** `rollback --to previous --yes` restored a temporary value where the model expected another of 171 ms, or none. An older value of 929 ms with the same text had been pruned. The page returns that one if the short value had ended before a rollback to an index, which would have hidden it. No read shows a short-lived hidden value, and the checker tries both answers only for a value that is stored, not for one that a rollback restores. No script confirms this yet. Six more runs of that seed passed. |
| `leader-with-replicas`, once in CI | **Unexplained.** The violated check is lost, and the host stalled for 885 ms. Nine more runs passed. |
| `narrow-link-flood`, `narrow-link-prefetch` and `lossy-narrow-link-flood`, at 3.01 to 3.14 s | **Unexplained.** Each passed once more. The host was overloaded in two of the failures, and the third has a [likely cause](admission-slow-hosts.md) that was fixed. |
| An election during a 120 MB write | **Unexplained, and perhaps seen again.** Six nodes on three shared cores took 36 such writes in 11 starts. One series of six had an election, again without a reason from the leader. Its time was not kept, so it may have come at the start. The other 30 had none, with syncs of up to 181 ms. |

## Other gaps

- **One mutation of the rollouts' locking had survived.** It matters: a large write that replaces a hidden temporary value leaves the canary with the old one, if the staged entry expires meanwhile.
  The product is right. `TestLargeWriteFollowsARolloutEntryThatExpiresMeanwhile` detects the mutation, which is now in the list.
- **The benchmark's final check called an open rollout wrong.** It now lists each state at which a failed operation can stop, and expects the rollout at exactly its sites. On 33 real nodes, with the abort made to fail,
  the old check reported 17 wrong answers and the new one none. After a failed abort, the old check had also accepted its version as the base.
- **The simulator always started at index 1.** Two thirds of its seeds now take the first index from the clock. 400 seeds passed.
