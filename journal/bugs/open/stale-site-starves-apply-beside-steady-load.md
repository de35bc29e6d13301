# A site that a steady load leaves behind slows every apply

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which gives up on that site and commits the same apply in 7 to 8 s (2 of 2).
- Steps: site a1 has 10 Mbit/s. One token writes 1,650 random values a second, half of the guaranteed rate. a1 falls over 3 s behind. After 20 s another team applies 10,000 JSON keys (7 MB).
- Expected: the apply commits. Got (2 of 2): it stays at "16 kB of 7.1 MB sent to the sites, waiting for a1", and exits with 8 (`outcome_unknown`) after 36 s. a1 is stale all the same. With `--rate=2000` it takes 21 s instead of 0.8 s, and ends only when a1 is over 12 s behind. In that run `status` said both "writes no longer wait for it" and "limited by a1".
- Promise: and guarantees.md ("While a site lags ... a transaction of over a second" gets the guaranteed rate "as compressed log"); the steady load and the apply together are within the guaranteed rate. write-limits.md says that such writes wait "so that it recovers", but it cannot recover while the accepted load lasts.
- Cause: (1) lag/shortfall.go keeps a replica counting for as long as it applies the usual log (`isCarryingRate`), so the window stays closed. (2) admission/background.go gives staging only what the small writes leave of `guaranteedLog`. Random values use all of that at a quarter of the guaranteed rate, so one small fragment a second is left. `GetGuaranteedAllowance` also needs the window for anything over a batch. By reading, a `rollback` of over 3,300 keys is stopped in the same way.
- 40c47cac has (2) as well, while a site lags by less than the 3 s that exclude it: `--rate=3000 --link-mbit=19` fails at both binaries.
- `--control` (the steady load is JSON) passes, in 2 s.
- Untried fix: stop counting a replica that has been stale and falling behind for some seconds although nothing beyond the guaranteed rate was admitted, since waiting cannot help it. In any case leave staging what the steady load leaves of the guaranteed rate in request bytes, or at least the tenth that a flood leaves.

**Test.** The reproducer `stale-site-starves-apply-beside-steady-load`, which is expected to fail.
