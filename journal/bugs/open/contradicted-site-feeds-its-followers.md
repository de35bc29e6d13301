# A diverged site passes its state to followers

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac; what b2c135e9 left of `diverged-site-serves-while-no-leader-answers`.

**Steps.** r1 holds lost writes, meets the cluster's blocks while no leader answers, and refuses reads. Start an empty follower with r1 as its upstream and `--serve-stale-on-start`. Then start the voter.
**Expected.** r1 passes nothing on. 40c47cac: "an upstream is not usable", and the follower is not ready.
**Got.** The follower loads r1's state, passes `/readyz`, and answers a read with the `min_index` of the acknowledged `deny` with `allow`. It still does 30 s after the voter's return, when r1 is marked as diverged.

Without that flag the follower gave no wrong answer. With the upstreams `r1,r2` it once marked itself as diverged while the voter was down; in the other runs it ended on the state of r2.

**Promise.** `Source.GetStatus`: "A node that has diverged must not pass its log on".
**Repeats.** 3 of 3; `--control` and 40c47cac pass.
**Cause.** internal/node/localstate.go:110 binds `sourceConfig.CheckReady` to `localState.CheckReady`. The new check is in `Node.CheckReady`, which Go does not dispatch to from the embedded struct.
**Untried fix.** Move the contradiction into `localState.CheckReady`. Let the source refuse from the first moment of a contradiction, since a follower keeps what it has loaded.

**Test.** The reproducer `contradicted-site-feeds-its-followers`, which is expected to fail.
