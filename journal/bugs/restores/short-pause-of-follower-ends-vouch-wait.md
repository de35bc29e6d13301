# A short pause of a follower ended a vouch's wait

**Found by** an independent tester (a model).

**How it showed.** A vouch waited for a follower of the vouched leader, whose log did not reach back. After a pause of 7 s it continued without the follower's writes.

**Cause.** The follower's signed block counted for 5 s. Only the report of a polled peer was remembered for longer.

**Fix.** That block counts for 30 s, as an announcement during a search does.

**Cost.** Once such a follower is stopped, the vouch continues 25 s later than before: after 30 s at the leader, and 60 s at another upstream.

**Test.** The paused follower in `TestSearchWaitsForASignedBlockBeyondAGapWhileItIsRepeated`.
