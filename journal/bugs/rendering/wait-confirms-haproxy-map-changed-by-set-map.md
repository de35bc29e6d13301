# `--wait` confirmed a value that `set map` had replaced

**Found by** an independent tester (a model).

**How it showed.** 30 s after a manual `set map`, a put of the stored value passed `--wait`, and HAProxy served the other one.

**Cause.** `render` compared only the process, the version and the number of entries.

**Fix.** It reads the whole map back, beside the changes, and compares hashes. A transaction is confirmed only by a readback or a replacement that began after it. A periodic check alone was rejected, because a put just after the `set map` would pass. Reading in the loop that sends changes was rejected, because it would delay blocks.

**Cost.** Up to a tenth of a thread of HAProxy under constant writes, and 1% without; 16 bytes for each entry twice. With 500,000 entries a readback took 0.14 s. In one run beside other work, a wait took 0.35 s after a pause and 5 s after another write, as with 40c47cac. Of 199 blocks the median took 1.6 ms instead of 1.4, and the slowest 60 ms instead of 11. The first version also made unrelated indexes await a readback, and counted the time of a replacement into its pause.

**Tests.** `TestWaitPassesOnlyAfterAForeignValueIsRepaired`.
