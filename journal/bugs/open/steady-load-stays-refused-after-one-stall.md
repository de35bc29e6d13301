# One stall can leave a steady load refused

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which refuses 78 writes after the stall and then accepts all again.
- Steps: one site has 10 Mbit/s. One token writes 2,500 random values a second (three quarters of the guaranteed rate), open loop, without retries. All are accepted. The leader is paused once for 1.2 s; an election should do the same.
- Expected: every write is accepted again once the queued ones are answered. Got: 43% of the writes get `overloaded` until the end of the run, 36 s later, while the site is 1 s behind. The writer never exceeded the rate.
- With the rated load of plain JSON under a versioned prefix (`--json --rule-set --rate=3000 --key-count=5003`), which the site carried within 0.6 s, 4 to 11% were refused until the end in 1 of 2 runs. 40c47cac recovered at once.
- Promise: guarantees.md ("always accepted ... whatever it compresses to"; its exception is for "a token that exceeds that rate"); write-limits.md ("A steady load within the guaranteed rate ... It is accepted").
- Cause: admission/writes.go. Every refusal sets `floodingUntil`, and a flooding token pays by its compressed log. That higher price itself causes the next refusal, which renews the flag. So the burst that the leader's own stall has queued is enough, and the state never ends while the load lasts. `TestGuaranteedRateReturnsAfterAnIncompressibleFlood` does not cover a load that continues.
- `--control` (no pause) passes.
- Untried fix: renew `floodingUntil` only if the token would be over the rate at the plain price too: keep a second bucket of offered requests, with forwarders reporting what they refuse. Or end the state after a bounded time, and let `isFlooding` detect a real flood again.

**Test.** The reproducer `steady-load-stays-refused-after-one-stall`, which is expected to fail.
