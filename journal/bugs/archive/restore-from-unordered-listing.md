# A restore took an old state for the newest on a server that lists out of order

Found by an independent tester (a model).

**How it showed.** On a server that lists by encrypted path, a third of the plans at `latest` exited 0 with an old state.

**Cause.** The order of a listing was assumed and never checked.

**Fix.** The archiver stores 16 empty objects at its start, checks their order, their number and `start-after`, and deletes them. Every listing checks the order of the archive's own names, and a reader first lists up to 1,000 segments, since its own listings may be too short to show anything.
Foreign names are exempt, because servers differ on where a directory sorts.

**Cost.** 19 requests at an archiver's start, and one for each query. A reader cannot see a wrong order in an archive of very few segments that happen to be listed correctly.

**Tests.** `TestPrepareChecksTheListings`, `TestReadersRefuseUnorderedListings`.
