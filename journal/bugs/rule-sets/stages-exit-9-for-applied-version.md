# `apply --stages` reported an applied version as withdrawn

**Found by** an independent tester (a model). The response to its finish was lost, the abort failed too, and it exited with code 9 while every site had the version.

**Cause.** Every error of the driver had that code.

**Fix.** An abort that finds the rollout ended reads how it ended. The command exits with 0 if it was finished, with 9 only after a confirmed abort, and otherwise with 8.

**Test.** `TestLostFinishIsNeverReportedAsAWithdrawal`.
