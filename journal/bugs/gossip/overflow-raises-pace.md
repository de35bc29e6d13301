# Overflow could raise the pace of a site's pulls

**Found by** an independent tester (a model), who saw that [a fix](suspended-site-never-recovers.md) had replaced a test with a less strict one. Both faults showed only in unit tests.

| Cause | Fix |
|---|---|
| The loss that push had measured passed for random, although it may include overflow. With an estimate of 25%, an overflow of 20% raised the peak rate by a fifth | Until a calibration, at most 6% counts as random |
| The estimate itself stayed at 25% during that calibration, which kept its parity, and half of it survived a clean sample | An overflow before a calibration lowers it to 6% |
| A calibration started from a peak rate that clean samples had raised, so it could run at 1.22 times the rate of arrival | It starts from the highest measured rate |

**Cost.** A site with over 6% of random loss calibrates once in each suspension, at a lower pace.

**Tests.** `TestOverflowOfResponsesDoesNotRaiseThePace` is back, with its case and eight more. At first it accepted an estimate of up to 25%, as a later review saw. It now has the original bound of 6%, which failed until the estimate was lowered.
`TestOverflowAfterACalibrationDoesNotRaiseThePace` failed too. `TestOnlyLossThatOutlastsALowerPaceIsRandom` now also checks the bound on the loss and the peak rate.
