# No key of a prefix expired while small writes to it kept becoming jobs

**Found by** an independent tester (a model).

**How it showed.** Four clients sent one-key `rule_set` transactions to a rule set of 200,000 keys. A key of it with `ttl=2s` was still readable after 20 s, and went when the writes stopped.

**Cause.** An expiry that had waited for a lock only returned to its queue. The next job took the lock first, so the expiry waited again.

**Fix.** Releasing a lock starts an `expiryTurn`. The next job on those keys takes the lock, which keeps the order of the writes behind it, but is evaluated only after the turn.
Expiry passes a lock whose evaluation has not started.

**Cost.** During a mass expiry, a job and the writes behind it wait for as long as the expiries did, up to `maxExpiryTurnDuration`.

**Test.** `TestConsecutiveJobsAndExpiryTakeTurns`.
