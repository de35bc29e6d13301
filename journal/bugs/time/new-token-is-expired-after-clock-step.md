# After the clocks stepped forward, a new token was expired at once

**Found by** an independent tester (a model). The fix of [token lifetimes](site-clock-sets-token-lifetimes.md) caused it; no release has it.

**How it showed.** All clocks stepped two hours forward, as after a suspend. Every node refused a new token with `--expires-in 1h`, and the previous secret after `rotate --grace 1h`.

**Cause.** A lifetime started at the block time, which gains only 10%, but ended by the later of the block time and the wall clock.

**Fix.** The node asks the leader, which polls the voters and returns the later of the block time and the majority's wall time.

**Cost.** A new forwarded method, and one poll of the voters for each `create` or `rotate`: up to 1.5 s if a bare majority disagrees. If the leader or the relaying voter runs an earlier release, the asked node uses the time by which it ends tokens itself.

**Rejected.** Stepping the block time forward with the clocks. It never goes back, so a brief error of a majority would expire keys early. So after such a step, [a new `expires_at` is late](cluster-time-follows-forward-step-slowly.md) until the slew has caught up, as in earlier releases.

**Tests.** `TestNewSecretsAreValidWhileBlockTimeIsBehindTheClocks` failed without the fix. `TestNewTokenIsValidWithAnOutdatedLeader` covers the upgrade.
