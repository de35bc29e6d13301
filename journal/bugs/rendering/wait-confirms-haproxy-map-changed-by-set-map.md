# `--wait` confirmed a value that `set map` had replaced

**Found by** an independent tester (a model).

**How it showed.** 30 s after a manual `set map`, a put of the stored value passed `--wait`, and HAProxy served the other one.

**Cause.** `render` compared only the process, the version and the number of entries.

**Fix.** It reads the whole map back, beside the changes, and compares hashes. An index is confirmed only by a readback or a replacement that began after it. A periodic check alone was rejected, because a put just after the `set map` would pass. Reading in the loop that sends changes was rejected, because it would delay blocks.

**Cost.** Up to 5% of a thread of HAProxy while a readback takes under 0.5 s, and 16 bytes for each entry twice. A wait takes up to 0.1 s more, and with a large map up to the pause between two readbacks.

**Tests.** `TestWaitPassesOnlyAfterAForeignValueIsRepaired`.
