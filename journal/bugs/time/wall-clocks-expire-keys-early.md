# Wrong wall clocks expired keys early

Independent testers (models) found three ways, and the manual admitted a fourth.

| Trigger | Cause |
|---|---|
| All voters restart, the leader's clock is ahead, and its peers do not answer for a second | It then took its own clock, for good. |
| A slow clock is corrected, and the voters restart in turn | A voter that led within seconds of its start jumped from block time to wall time. |
| A voter with a fast clock returns from a partition and leads | It slewed by a tenth of the whole partition at once. |
| Most clocks are ahead at a restart | That looks like a long outage. |

**Cause.** Expiry took every advance of block time for elapsed time. Even the ordinary slew shortened a `ttl` by a tenth.

**Fix.** The log records each advance that no monotonic clock has measured, with the index at which it happened. A key with an earlier `mod_index` expires later by that much. The record has at most 32 steps, and merging two only delays keys. Block time itself is also chosen more carefully, since request IDs and tokens use it. A new leader waits for a majority's answers, voters answer with block time if they know it, a follower knows it from the first block of a live leader, and the slew counts only time spent leading.

**Rejected.** Block time that never jumps needs no record, but every timestamp would then lag by the sum of all outages.

**The first fix caused a bug.** It counted the whole gap between two terms as a step. A tester saw a key with a `ttl` of 40 s live for 61 s across an outage of 20 s, with right clocks. Now each voter keeps a bound on when the last block was sealed, on its host's boot clock, and saves it with the boot ID. The new leader subtracts the age that it or any peer can prove.

**What cannot be fixed.** After every host has rebooted, only wall clocks have seen the outage. Five clocks that are an hour ahead and an outage of an hour give the same inputs, so one of the two must be handled wrongly. Expiry is then late.

**Tests.** `TestWrongClockExpiresNoKeyEarly`, `TestMergedClockStepsNeverShortenADelay`, `TestFetchMajorityTime`, `TestClockIgnoresWallClockJumps`, `TestAgeOfTheLogIsProvedAcrossAnOutage`, `TestOutageOfRunningHostsDoesNotDelayExpiry`, `restart-clock-jump`. `TestClockIgnoresWallClockJumps` had expected the slew of the third row.

**Cost.** Each election delays existing keys by a few tenths of a second. After a reboot of all hosts, the first leader may wait up to a second more. There is one new system record, one new file and one new call between voters, all of which the previous release ignores. A leader of that release expires keys as before.
