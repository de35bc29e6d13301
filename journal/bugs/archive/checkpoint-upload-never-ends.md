# One stalled upload, or a slow link, left the archive without a checkpoint

Found by an independent tester (a model).

**How it showed.** A server stopped reading one connection, and the archiver waited for ever without an alert. At 4 Mbit/s each attempt failed after a minute, and blamed the node.

**Cause.** An upload had no deadline. And nothing is read from the node while a part of 16 MiB is sent, so the node ended its response after 30 s, and the archiver began again.

**Fix.** Each connection to the server fails after a minute without progress, which also covers listings, reads and deletions. That replaces the limit of 5 minutes on other objects, which a slow link would have met next.
The download continues at the next chunk in a new request, to any endpoint with that checkpoint, within the same upload. `EpilogArchiveCheckpointOverdue` covers a directory whose file server hangs.

**Rejected.** A temporary file would put every value on the archiver's disk, and need its space.

**Tests.** `TestStalledTransfersEnd`, `TestCheckpointContinuesAfterEachEndedResponse`.
