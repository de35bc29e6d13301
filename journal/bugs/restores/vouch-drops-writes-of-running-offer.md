# A vouch dropped the writes that a follower was still sending

**Found by** an independent tester (a model).

**How it showed.** A full follower held the only copy of 20 MB of writes, behind a link of 5 Mbit/s. The vouch finished after 2 s, without them.

**Cause.** No node knew that more blocks were coming, so the search ended once every peer had answered.

**Fix.** A follower whose log continues its upstream's announces its last sequence. The upstream says so in its answers to the search, and counts as unpolled until it has those blocks. A vouched voter does the same for its own followers.

**Considered.** Reporting the follower's head as the upstream's own. Catch-up plans its downloads from that head, and a follower with a gap or a fork would have delayed every vouch.

**Cost.** The vouch above takes 35 s. An announcement is not signed, so a follower that sends nothing holds a vouch for 30 s at most.

**Test.** `TestSearchWaitsForAPeerThatAwaitsAFollower`, and those of the [bug beside it](../sites/follower-offer-diverges-healthy-site.md).
