# `audit --prefix` listed overrides of shorter keys

**Found by** an independent tester (a model).

**How it showed.** `audit --prefix block/ab/` listed an overridden put of the key `block/a`.

**Cause.** An entry holds a single key in its list of prefixes, and the filter tested for an overlap.

**Fix.** A `put` or `delete` matches only if its key is under the filter. That also corrects entries that are already stored.

**Test.** `TestOverriddenKeysAreNamedAndSelectedExactly`.
