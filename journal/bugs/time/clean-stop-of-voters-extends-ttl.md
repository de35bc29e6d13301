# Stopping the voters in turn extended every ttl

**Found by** an independent tester (a model).

**How it showed.** Three voters with round trips of 20 ms were stopped in turn, the leader first. In 6 of 8 stops, a key lived for the rest of its `ttl` again after the outage.

**Cause.** The last voter won an election, and its first block stayed uncommitted. Voters recorded the age of applied blocks only, so after the restart nobody had a proof for that block's term.

**Fix.** A voter records the last block that it holds, committed or not, and once more after consensus has stopped. One proof is still enough: the winner of the next election continues from the last block of its own log. Skipping the last transfer would have removed only this trigger.

**Test.** `TestLogAgeIsThatOfTheLastHeldBlock` covers only the choice of the block. The race itself was tested with the reproducer, which passed.
