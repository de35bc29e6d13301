# One crash of a follower beside a paused upstream failed every wait

**Found by** an independent tester (a model), with its record checker. Every node was current, but the site's waits failed for five minutes.

**Cause.** The dead process's last poll waited in the paused node's socket, and was dated by its arrival. So the process seemed to have run beside its successor, as a namesake.

**Fix.** The node knows when that process started, so the uptime in a poll says when it was sent. A start that stays later for 2 s is believed, because a suspended machine's clock stands still.
Ignoring polls on closed connections was rejected: it misses those behind a proxy or another follower.

**Test.** `TestDelayedPollDoesNotReviveACrashedProcess`.
