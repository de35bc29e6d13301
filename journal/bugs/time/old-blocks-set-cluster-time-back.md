# A restart of all nodes could leave the cluster's time behind by the whole outage

**Found by** an independent tester (a model).

**How it showed.** All clocks were correct. One voter died 3 s before the others, and after the outage started first, beside a site. Keys that were put afterwards outlived their `expires_at` by the outage.

**Cause.** A voter took the log for live if its time advanced at about the rate of real time between two samples. The 3 s of old blocks from the site matched that. The next leader adopted that voter's time.

**Fix.** A sample counts only if the last block is of the term of a leader that the voter follows now.

**Not covered.** [A voter that is still catching up](cluster-time-lags-after-catch-up-and-outage.md) with a live leader has the time of its last block. That matters only if the other voters stop before it has caught up. Expiry is then late, never early.

**Test.** `TestClockIgnoresOldBlocksDuringAnOutage` failed without the fix.
