# `wait` confirmed an index that a restore had lost

Found by an independent tester (a model).

Asked at a site that was still downloading the restored state, `wait` reported a lost index as applied at all seven nodes. Six lacked that write.

**Cause.** It compared each report's applied index alone, and every index of a new history is higher.

**Fix.** A node counts only if it is ready, is in the asked node's history, and knows no later one. The asked node must know none either. If it switches
meanwhile, the wait starts again, and so answers `history_mismatch`. `status` shows a node in a replaced history as behind at once, and a node that is not
ready gives `verify` no digest.

Such a node keeps answering plain reads, with its true staleness. The manual said in two places that a node which catches up refuses reads, and in another that
it serves. Refusing would take every site out of service for a whole download after each restore, and would break the promise that a running node keeps
answering. So the first two now say "after its start".

**Cost.** A status report has one more field, which earlier releases ignore.

**Tests.** `TestWaitCountsOnlyReadySitesOfTheCurrentHistory`, `TestVerifyDoesNotPassADivergedSite`, and the scenario `repeated-restore`.
