# Repeated halving of a `ttl` emptied a guarded feed

**Found by** a model that read the documented limits against the promises.

**How it showed.** Each `apply` took just under half of every key's remaining lifetime, which no guard counted. Twenty of them turn a week into a second.

**Cause.** The tolerance was relative to the remaining lifetime alone.

**Fix.** A deadline may also move earlier by no more than the time since the last applied version. However the steps are split, a lifetime then at most halves.

An `import` is no applied version, so each one got that whole allowance again, as an independent tester (a model) showed. Such a write is now measured from the last version
of any kind (`TestEachImportMayShortenAFeedOnlyByTheTimeSinceTheLastWrite`).

**Rejected.** No tolerance would refuse a feed whose lifetimes count down, because they round. A fixed one can be repeated.

**Cost.** Lowering a guarded feed's `ttl` by more than the interval between its applies needs `--override`.

**Test.** `TestGuardMeasuresEachRuleSetByItself`, with `--ttl 100h`.
