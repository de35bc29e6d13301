# A distant follower without BBR exceeds 3 s under loss

**Found by** an independent tester (a model).

**How it shows.** At a round trip of 190 ms, 5% loss and the rated load, the lag peaks at 3 to 5 s, with 4 to 9 sessions in under a minute. The median is under 1 s.

**Cause.** One subflow's stall holds the ordered stream for over a second. The follower takes its upstream for slow and moves, and must open its subflows again.

**Attempts.** A new stream now has 20 round trips before it counts as slow (`TestDistantFollowerGivesANewStreamTimeToStart`). A run still peaked at 4.0 s, after moves in the middle of a stream.
Twelve more round trips for every stream with subflows did not end those moves, and would delay the move from an upstream that is really slow, so that was removed.

**Untried.** Keep fewer unsent bytes in each subflow's socket, and repair more segments at once. A stalled subflow holds up to 32 KiB.
