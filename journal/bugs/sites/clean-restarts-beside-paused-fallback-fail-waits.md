# Two restarts of a follower beside a paused upstream failed every wait

**Found by** an independent tester (a model).

**How it showed.** After the upstream resumed, the follower was listed twice for 5 minutes. With SIGTERM that was a regression of the fix that keeps a stopped follower registered for its files.

**Cause.** The upstream dated the middle process by the arrival of its polls, so that seemed to have started after its successor.

**Fix.** `server.json` keeps the last eight starts, and a process reports how long before its own each was. An upstream compares that with the earlier process's own uptime, which no delay changes. The first attempt let any process end a stopped one with the same directory ID. It left crashes unfixed, and could have dropped a copied directory whose twin is unknown.

**Cost.** One write of `server.json` at each start, and up to about 140 bytes in each poll of a process's first hour. More than eight restarts within one pause may still leave an entry.

**Test.** `TestDelayedReportDoesNotReviveAnEarlierProcessOfTheDirectory`, `TestFollowerReportsTheLastStartsOnItsDirectory`.
