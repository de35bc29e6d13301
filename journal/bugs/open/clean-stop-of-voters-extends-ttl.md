# Stopping the voters in turn can extend every ttl

**Found by** an independent tester (a model). **Not fixed yet.**

**Promise.** guarantees.md, "The cluster's time", says that a stop of all voters counts toward a `ttl`. It excuses only a *crash*
within milliseconds of a new leader's first block. Here nothing crashes or reboots. Keys end late; no data is lost.

**Steps**
1. Three voters with round trips of 20 ms. Put a key with `ttl=5s`.
2. SIGTERM each voter after the previous one has exited, the leader first.
3. Wait 5 s and start all voters.

**Expected:** the key ends as soon as writes resume. **Got:** it lives for the rest of its `ttl` again, as if the outage had taken no time.

**Repeats:** script 3/3 (up to 8 stops each), `--control` (leader last) 2/2 passes. Rate per stop: 6/8 with three voters at 20 ms,
2/8 with five, 1/8 at 4 ms, 0/16 without delay, 0/8 when all voters get SIGTERM at once.

**Cause**
- `TransferBeforeShutdown` (consensus/runner.go): the second leader transfers to the last voter, votes for it, and exits before that
  voter's first block commits. The block stays uncommitted in its Raft log.
- `recordLogAge` (node/logage.go) records the age of *applied* blocks only, so no voter has a proof for that term.
- After the restart the block commits. `Proof.ComputeSealTime` (leader/logtime/age.go) finds a term that differs from the saved
  proof's, and returns `now`. The new leader then counts no time since that block.

**The same mistake elsewhere (by reading):** any election whose first block stays uncommitted during an outage; `proveBlockAge`, for a
vouch with pending blocks. Everything on the elapsed clock is affected: a rollout's `revert_after`, and log retention.

**Untried fix:** record a block's age when it is appended to the Raft log, and keep a proof for each recent term. Skipping the
transfer when no majority would remain removes this trigger only.

**Test.** The reproducer `clean-stop-of-voters-extends-ttl`, which is expected to fail.
