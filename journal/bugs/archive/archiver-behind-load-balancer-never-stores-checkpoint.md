# An archiver behind a load balancer stored no checkpoint

Found by an independent tester (a model). A regression from 40c47cac.

**How it showed.** Behind round-robin HAProxy the checkpoint task failed for good, so nothing could be restored. After a gap the log did not resume either.

**Cause.** `offerSelector` made two rounds, and the second accepted only the node with the oldest offer. A load balancer is one endpoint, and never selected one node twice in a row.

**Fix.** Later rounds also accept an offer that is no newer than the oldest, and the ninth accepts any. States that this leaves out are recorded as a gap.

**Cost.** Up to seven more rounds if the node with the oldest offer does not answer again. Behind a load balancer an equal offer ends the search, so a third node's older one can be missed.

**Test.** `TestOfferIsAcceptedBehindALoadBalancer`.
