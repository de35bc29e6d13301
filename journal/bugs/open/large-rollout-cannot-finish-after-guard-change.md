# A large rollout cannot finish after its guard changes

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac (4e20a043).

- **Steps:** `routes/` has 950,000 keys and a guard with a small schema. `apply --only` changes them all. `guard set` adds `--max-value-size=4096`, which the version meets. A program puts five temporary keys per second under `routes/`. Run `rollout finish`.
- **Expected:** It finishes, as in 40c47cac (6.6 s).
- **Got:** Each of three commands exits with code 8 after 15 s. The rollout is still active 10 s after the last. `rollout promote` with a new selector fails alike. Without the writer (`--no-writer`) the finish passes in 18 s instead of 4 s.
- **Promise.** ownership.md, Rollouts: the newer guard judges the step "as it would an `apply`", which passes's sizes.
- **Repeats:** 2 of 2 at a502351b (this script once, its draft once), on 4 shared cores. `--control` (the same guard before the start) and 40c47cac pass beside the writer.
- **Cause:** `checkNewerGuards` (internal/leader/sequencer/overlays.go) resolves the whole version and checks its schema, about 10 s, in a request whose timeout is the 5 s of a small write. Probably each temporary put conflicts with that job and restarts it, and its `maxStagingDuration` also comes from the request's size; that was not traced.
- **Untried fix:** Take the timeout and the job's limits of such a step from the rollout's summary, and let temporary puts not conflict with it. Or list it as a known issue; `--override` skips the check.

**Test.** The reproducer `large-rollout-cannot-finish-after-guard-change`, which is expected to fail.
