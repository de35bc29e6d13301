# The replay of a reload exceeded the memory limit

**Found by** an independent tester (a model).

**How it showed.** A cut-off replica of 40c47cac with a million keys beyond its checkpoint, in a control group of 216 to 240 MiB, was killed while this release replayed its log.

**Cause.** The memory governor started only once the node was open, so nothing related the collector to the limit during the replay. By reading, the excess is garbage: the replay drops a staging's layer
and rebuilds it at the commit, and only a collection frees the dropped mappings. It was not profiled.

**Fix.** The governor also runs while the node opens.

**Cost.** A start near the limit runs more collections. It was not timed.

**Test.** `TestMemoryLimitAppliesWhileTheNodeOpens` checks that the governor runs. The tester's script, which needs a control group, showed the effect.
