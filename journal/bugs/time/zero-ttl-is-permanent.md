# `put --ttl 0s` stored a permanent key

**Found by** an independent tester (a model).

**How it showed.** A script whose remaining time had run down to zero blocked an address for good. `apply` and `import` did the same.

**Cause.** A zero duration also stood for a flag that was not given.

**Fix.** The flag refuses a duration that is not positive, as the HTTP API does.

**Test.** `TestZeroTTLStoresNoPermanentKey`.
