# A reload of a site ended a vouch's wait for a follower's blocks

**Found by** an independent tester (a model).

**How it showed.** A site was reloaded while a follower sent it writes that no other node held. In 4 of 15 runs, the vouch finished without the rest.

**Cause.** The site knows of a follower's announcement only in memory. One failed poll, or one answer before the next announcement, marked it as polled.

**Fix.** The site's answer names the follower's index. The voter remembers it, and waits until its own head or that site's has reached it, or no answer has repeated it for 30 s.

**Considered.** Requiring some seconds of negative answers. That delays every vouch that a follower has supplied, and a restart can take longer.

**Cost.** A vouch continues a minute after the follower is stopped, instead of 30 s.

**Test.** `TestSearchWaitsForAFollowerUntilItsIndexIsReachedOrItsReportExpires`. It replaces `TestSearchWaitsForAPeerThatAwaitsAFollower`, which required the wait to end at the first negative answer.
