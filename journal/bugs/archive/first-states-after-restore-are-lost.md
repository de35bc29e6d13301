# The first states after a restore were not restorable, and no alert fired

Found by an independent tester (a model).

**How it showed.** An archiver that returned a minute after a restore stored the new history's whole log, and only the node's newest checkpoint. With a site as its first endpoint it recorded a gap, although a voter had every block.

**Cause.** A node offered only its newest checkpoint, and the archiver accepted the first endpoint's offer of a log or a checkpoint.

**Fix.** After a start or a gap it asks for the oldest checkpoint. `offerSelector` refuses each endpoint's first offer, unless that loses nothing, and then takes the oldest. If states remain that no checkpoint precedes, the archiver records a gap before the upload.
A regular checkpoint is no longer taken from a history whose log has not started, which would have hidden the need for the first. The request is a header, because the previous release refuses an unknown parameter; with its nodes the result is the recorded gap.

**Cost.** One more round over the endpoints after a gap.

**Tests.** `TestNewHistoryComesFromTheEndpointThatHasItsStart`, `TestRestoresVouchesAndOutagesMatchTheRecord`.
