# The dashboard kept ended rollouts if the upstream sent no age

Found by an independent tester (a model).

**How it showed.** By reading the code: a scoped follower passes on the rollouts of an upstream of 40c47cac, which have no `age_ms`.

**Cause.** A missing age counted as 0.

**Fix.** The age then comes from `end.time` and the browser's clock.

**Cost.** A wrong browser clock matters until that upstream is upgraded.

**Test.** The first test of `browser/evidence.test.js`.
