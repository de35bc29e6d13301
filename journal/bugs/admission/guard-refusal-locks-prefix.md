# A percentage guard's repeated refusals locked a large prefix

**Found by** a developer (a model), in review of [the cache of counted keys](../rule-sets/percentage-guard-scans-temporary-keys.md).

**How it showed.** On real processes, 16 connections repeated a refused put under a prefix of 200,000 keys. Accepted puts there took a median of 0.6 s, and longer with each further connection.

**Cause.** A refusal needs the exact count, and the cache proves only a lower bound. A small job scans under its lock, so the other writes to the prefix waited for each refusal.

**Fix.** After a guard has refused a token's job, that token's next jobs are evaluated without the lock, as large ones are, until one passes. That one then takes the lock and is evaluated again if a key has changed.
The median is 0.03 s, on three cores that the scans keep busy.

**Rejected.** Starting every small job without the lock: a burst of accepted writes would then all repeat the same scan, and fill the job slots.

**Cost.** A token's first refusal still holds the lock for one scan, as an accepted write that needs the scan does. Its concurrent retries use its job slots, and past those get `overloaded`.

**Test.** `TestPercentageGuardRepeatsARefusalWithoutALock`.
