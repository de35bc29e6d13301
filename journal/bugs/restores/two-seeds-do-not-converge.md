# Two simulator seeds do not converge after a vouch

**Open.** At commit 9d0b1322, `epilog-bench simulate --seeds 10000` passed 9,998 seeds. Both others fail only the check `convergence`, a minute after the last fault.
Neither cause is known, nor whether the product or the simulator is wrong. A seed repeats only on the same code, so replay them at that commit, with `--seed N --trace`.

| Seed | Events | End |
|---|---|---|
| 5391 | A voter is down during a vouch. It returns at block 104 of the old history, and joins the live log of the new one at block 156 | Its gossip is at block 3,222 and its store still at 104. Catch-up is idle, so it stays a learner that is not ready. The others are healthy |
| 1231 | A vouch, and then two restores within 27 s | No voter leads. Two have a Raft log, two wait for a majority because their IDs are refused, and two are no members |

For the first, look at what changed in the receiver for [prefetch](../../bodies.md) and for [an empty fleet](../../cold-start.md). For the second, look at the changes for slow disks in 4f7be519.
