# `import --wait` failed for a token with two prefixes

**Found by** a developer (a model), by reading, and then on real processes.

**How it showed.** A token for `routes/` and `rates/` imported a key under each. The command committed, and exited with code 9: `may not read key "r"`.

**Cause.** It waits for the renderers of the keys' common prefix, which needs the right to read that prefix.

**Fix.** Without that right, it waits for every renderer.

**Cost.** An unrelated `render` that fails then fails that wait too.

**Test.** `TestImportWaitsWithATokenThatMayNotReadTheCommonPrefix`.
