# A leader refused the rollback of a deletion that it had accepted

**Found by** an independent tester (a model).

**How it showed.** A voter of 512 MiB accepted an apply that deleted 20,000 values of 10 KB, and answered its rollback with `too_large`. 40c47cac rolled it back in the same memory.

**Cause.** The [bound on an evaluation](large-apply-kills-each-leader.md) applies to each transaction alone, and a rollback needs more than the deletion that it undoes.

**Fix.** Each large change of a rule set adds up what its rollback would reserve, with the same functions, and is refused if that is over the bound.

**Cost.** A small leader refuses some changes that 40c47cac made, this deletion among them. They can be made in parts. A rollback across several changes can still be too large.

**Test.** `TestLeaderCompletesAndRollsBackEachChangeThatItAccepts` raises the limit until the leader accepts a change, and rolls that back at the same limit.

**Failures.** The first fix of this case tuned a constant for one shape of data. My first attempt admitted the rollback, by counting its values once.
The voter was then killed in one of six runs: the store's copy of the staged values exists beside the leader's. It reached 493 to 499 MiB in the others that I measured, and 40c47cac 491 to 496 MiB.
To admit it safely, the leader would have to stage the values without holding them.
