# `View()` locked, made system calls and allocated ten times a second

**Found by** an independent tester (a model), who profiled every allocation of an embedding program.

**Cause.** The staleness clock compares the system's clocks every 100 ms, to count suspension and slewing. Whichever goroutine first saw an old sample took the next one, and under load that was a reader.

**Fix.** Gossip's tick, which runs at least every 50 ms, replaces a sample once it is 33 ms old.

**What remains.** A reader still takes the sample if that tick is late, or the wall clock has stepped. Without it, the staleness could be understated.

**Test.** `TestTicksSpareReadersTheSamples`.

**Cost.** Up to three times as many samples, of 12 system calls each.
