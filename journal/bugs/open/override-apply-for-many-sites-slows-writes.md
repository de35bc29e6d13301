# Overrides for many single sites slow the writes of their prefix

**Found by** an independent tester (a model). **Not fixed yet.**

No regression: 40c47cac has it too. It remains if `widenPrefix` is undone.

- **Steps:** For each of 300 sites, `override apply --prefix routes/` two keys with `site=NAME`, as the error at 4,096 records advises. Then 32 Redis connections put other keys under `routes/`.
- **Expected:** At least 3,300 changes per second.
- **Got:** 1,510 and 2,549 per second (40c47cac: 1,793), beside over 9,800 under another prefix. Other runs shared the four cores.
- **Repeats:** 2 of 2 at a502351b, 1 of 1 at 40c47cac. `--control` passes.
- **Cause:** Each write matches every record whose prefix covers it, and `FindOverridden` looks for its key in each (from reading, not profiled).
- **Untried fix:** Index the overrides by key at the leader.

**Test.** The reproducer `override-apply-for-many-sites-slows-writes`, which is expected to fail.
