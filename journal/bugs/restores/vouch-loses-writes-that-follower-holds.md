# A vouch lost the writes of a follower whose token or older log its upstream lacked

**Found by** a model that added the [offers of followers](vouch-takes-no-writes-from-followers.md).

**How it showed.** Only a running full follower had an acknowledged write, and the vouch finished without it. Either the follower's token was among the lost writes, or its log began beyond its upstream's head.

**Cause.** An offer needed a token, and a block that continues the upstream's log.

**Fix.** During a search, a node answers the offer of a follower whose head is beyond its own, whatever its token. The blocks are signed, so the token proved nothing. A refusal before the search counts as an announcement.
A follower whose log does not reach back sends its last block. While that signed block is repeated, the vouch waits and raises an alarm, as for a site that cannot supply its state.

**Considered.** Uploading the follower's snapshot. It needs a second snapshot protocol for a case that a restore of the follower's backup already covers.

**Cost.** During a vouch, whoever reaches a stale node's HTTP port and knows the cluster's ID can read the hash of its head, and delay the vouch by about a minute.

**Tests.** `TestVouchKeepsWhatAFollowerWithALostTokenHolds`, `TestUnknownFollowerIsAdmittedOnlyDuringASearchWhichWaitsForIt`, `TestSearchWaitsForASignedBlockBeyondAGapWhileItIsRepeated`.
