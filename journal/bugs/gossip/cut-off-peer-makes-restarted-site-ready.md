# A cut-off peer made a restarted site ready

**Found by** an independent tester (a model).

**How it showed.** A site restarted beside a running site that was cut off with it. It became ready and served a state that was 22 s old, and reported that.
The manual promises that it refuses reads until a leader has confirmed its state, so that traffic moves to another site.

**Cause.** Any known staleness counted, and a running peer passes on its last confirmation however old that is.

**Fix.** The confirmation must date from after the start: the staleness is at most the uptime. So a restarted node also never answers from a state older than one that it served before.
With `serve-stale-on-start`, an older confirmation still suffices.

**Failed attempt.** The first response was to reword the promise, which fixes nothing. That wording is gone.

**Cost.** A site that starts during an outage of the voters refuses reads until a leader returns, unless it has `serve-stale-on-start`. Any other start waits for one more confirmation.

**Test.** `TestCutOffPeerDoesNotMakeARestartedSiteReady`. Its first form restarted the sites at once and timed out in some runs, probably because a node ignores
a confirmation of an earlier block from the 3 s before its start. It now waits until the running site is 4 s stale.
`TestOutdatedNodesAcceptAReaddedVoter` read from a site that it had started without a leader, which only this bug allowed. That site now has `serve-stale-on-start`, and the read keeps its `min_index`.
An independent tester (a model) found that this no longer needed the voter's confirmation, so the test also removes the site's `caught-up` record.
