# A restore to a time stopped at a step of the clocks

Found by an independent tester (a model).

**How it showed.** The voters' clocks were an hour ahead for 3 s. `restore plan --archive --at` a later time gave the state from before the step, without the confirmed writes since.

**Cause.** The replay stopped at the first block at or after the time.

**Fix.** The plan is refused if a later block of the history precedes the time again. Taking the last crossing would be wrong after clocks that were briefly behind, since it includes later writes.
The first version read only the headers of later segments. Its test passed once and then failed: a step back inside a segment does not show in its own header. Segments that may have a step are now read.

**Cost.** A restore to a time reads the headers up to the second checkpoint after it, and two more segments. A step beyond that checkpoint is not seen. The times that a step repeats need an index.

**Test.** `TestTimeThatTheClockHasPassedTwiceIsRefused`.
