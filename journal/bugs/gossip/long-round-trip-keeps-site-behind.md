# A site with a round trip of a second fell 20 s behind

**Found by** an independent tester (a model), as a regression since the third release. With a constant round trip of 1 s, no loss and 2 MB of log a second, the lag rose to about 20 s.

| Cause | Fix |
|---|---|
| Round trips were capped at 750 ms, to discard pauses. The rest counted as a permanent queue, which suspended push and lowered the pace | A longer one counts, up to 3 s, once a probe sent after an earlier reply repeats it |
| At most 1 MiB of pulls was in flight | The bound is at least two round trips at the pace |
| Push was suspended again for gaps that were older than its subscription | It gets two round trips first |
| The distance in a probe would have wrapped at 1,024 ms | It saturates |

**What failed.** Raising the cap to 3 s let one reply after a pause postpone retries for 3 s, which a test forbids. Looking for a standing delay also while push resumes changed nothing.

**Cost.** A steady queue of over 750 ms can pass for the path, until the next shorter round trip. A route that [lengthens under load](much-longer-route-delays-site.md) still delays a site for a while.

On real processes, the tester's case now stayed at 0.5 s, in one run.

**Tests.** `TestSiteWithALongRoundTripStaysFresh` and `TestSiteRecoversWhenItsRoundTripRisesAboveASecond`.
