# Many forwarding nodes could overload a leader that refused their writes

**Found by** the model that [checked the promises](../../promise-check.md), from the design. It was shown in virtual time only, since it needs hundreds of nodes.

**Cause.** After a refusal each node still forwarded 64 KiB/s, whatever the number of nodes. A node whose share of the limit was 3 small writes a second forwarded 189, so 900 of them would send 170,000.

**Fix.** The pause after a refusal doubles with each round of refusals, up to the existing 400 ms, and halves with each commit. The node now forwards at most 8 writes for each commit.

**Cost.** A node that was refused throughout may refuse that token for 400 ms after the flood has ended. `TestRefusedWritesStopBeingForwarded` now expects 2.5 forwarded writes a second instead of 4.

**Test.** `TestNodeForwardsLittleMoreThanTheLeaderAdmits` failed without the fix.

## Busy voters

The same review found that `backlog` had passed 1 of 5 runs on a machine with a load average over 100, with stops of up to 17 s. That did not repeat: on six cores beside twelve busy loops it passed in one run,
and writes stopped for at most 0.9 s while a majority was up.

Voters that are short of CPU still give some writes `outcome_unknown`, and no design can prevent all of them. Once a write has been sent, a leader that does not answer before the timeout may or may not have
proposed it, and `overloaded` would be a wrong answer if it has. Only an unsent write can be refused, which the forwarding node does once answers are late.
