# The archiver fell behind without bound if an upload outlasted the segment interval

Found by an independent tester (a model).

**How it showed.** With a second for each object and `--segment-interval 400ms`, the lag passed 15 s within 40 s.

**Cause.** It stored one interval of log for each upload, also in a backlog.

**Fix.** A segment spans at least 1.5 times the faster of the last two uploads. So a backlog shrinks, and a single stall changes nothing. The node's head could not serve as the signal, because its statuses wait in the same backlog.

**Cost.** Two archivers on such a location cut differently, and store that log twice.

**Test.** `TestSegmentsOutlastSlowUploads`.
