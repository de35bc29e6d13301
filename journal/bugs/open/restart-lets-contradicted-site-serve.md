# A diverged site serves its old values after a restart

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac. voters.md admits it ("A restarted node serves until it meets the block again").

**Steps.** As `diverged-site-serves-while-no-leader-answers`: r1 holds lost writes, meets the cluster's blocks while no leader answers, and refuses reads. Restart r1 with `--serve-stale-on-start`.
**Expected.** It keeps refusing. 40c47cac: 0 wrong answers in three restarts.
**Got.** A read with the `min_index` of the acknowledged `deny` returns `allow`: 1, 19 and 19 times in three restarts, for about 0.2 s each. If the site is cut off after the restart (`--isolate=1`), it does not end: about 500 wrong answers in each 6 s. Without that flag (`--serve-stale=0`) the node is not ready, and gives no wrong answer.

**Promise.** "also after a restart".
**Repeats.** 6 of 6 restarts in two runs; `--control` passes.
**Cause.** `Node.contradiction` (internal/node/contradiction.go) is only in memory.
**Untried fix.** Store an overdue contradiction in a file beside `diverged`, and remove the file when the leader confirms the log.

**Test.** The reproducer `restart-lets-contradicted-site-serve`, which is expected to fail.
