# A nested team can block the outer team's freeze

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which commits it. Minor: it takes 20,000 freezes, or 16 MiB of reasons.
- Steps: tokens own `routes/` and `routes/search/`. The nested one sends two transactions of 10,000 freezes. The outer one, with no freeze of its own, runs the manual's incident command `rollback --prefix routes/ --to previous --freeze`.
- Expected: it commits. Got (2 of 2): `too_large`, and the bad version stays. An administrator can still do it.
- Promise: guards.md, Quotas ("no team can block another's first records"); journal/policy-quotas.md ("the freeze of an incident" does not depend "on what others have stored").
- Cause: policy/quota.go `checkGrowth` counts every record under the token's prefixes as its own, and exempts one small freeze only for an administrator. By reading, guards and marks behave alike, and marks count for ever.
- `--control` (19,999 freezes) passes.
- Untried fix: exempt a freeze of a prefix that the token owns exactly, or that the same transaction rolls back; leave the prefixes of nested owners out of the outer token's usage.

**Test.** The reproducer `nested-owner-blocks-outer-owners-freeze`, which is expected to fail.
