# A planned change of leader sent a large transaction again

**Found by** an independent tester (a model).

**How it showed.** `member transfer` in the middle of a 100 MB `apply` made each site receive 30 to 36 MB of log instead of 20.

**Cause.** A new term aborts every open staging, and no transfer looked at the sequencer.

**Fix.** While 2 MiB or more of one transaction are staged, a transfer for placement waits. `member transfer`, the removal of the leader, a stop and a reload wait up to 12 s. The two commands are
then refused, and the stop and the reload proceed. A fault still ends the term at once.

The next leader could instead adopt the fragments whose chained hash matches a retry. That would also cover crashes, but replicas abort stagings at a change of term, so it needs a new log format.

**Cost.** A leader's stop or reload can take 12 s longer. After a crash, or a stop with more than 12 s of staging left, the transaction is still sent again.

**Tests.** `TestPlannedChangeOfLeaderKeepsALargeStaging` on real processes, and `TestPlannedTransfersWaitForALargeStaging`.

**Wrong guess.** The first version ended the wait when the sequencer removed the job. Its final record is proposed a little later, so the wait now lasts 500 ms longer.
