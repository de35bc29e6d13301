# A test of random loss failed by chance

**Found by** an engineer (a model), in a whole CI run.

**How it showed.** `TestRandomLossKeepsLargePackets` counted 1.035 packets for each datagram, over its limit of 1.03. Repeated alone, it failed 5 of 2,000 runs.

**Cause.** The test was wrong. Its loss is seeded, but the order of the goroutines decides which packets are lost. Two lost probes in a row rightly split datagrams for a moment, and a few of those in one minute pass the limit.

**Fix.** It measures ten minutes of virtual time instead of one, with the lower limit of 1.025.

| Duration, 400 runs each | Mean | Standard deviation | Highest |
|---|---|---|---|
| 1 min | 1.0203 | 0.0020 | 1.0313 |
| 10 min | 1.0203 | 0.0007 | 1.0236 |

**Test.** The same.
