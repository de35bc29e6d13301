# Conditions blocked writes to a prefix that their token could only read

Found by an independent tester (a model).

A transaction with 2,400 conditions on a prefix of 500,000 keys and `timeout=1h` blocked every write under it, overrides too. Four of them took all evaluation slots.

**Cause.** A background evaluation locked all that it read, and scanned once for each condition.

**Fix.** At first no lock covers a condition. If one of its keys changes, the leader checks the conditions again: in its loop if that is cheap, and otherwise in another evaluation without the lock.
A false one is first checked again at the key that made it false. Repeated conditions are read once, also where a node counts their keys, and at most 64 different ones may cover a key.
A token without a running evaluation or with few jobs may use reserved slots, and a job ends when its token does.

| Option | Outcome |
|---|---|
| Break a lock after a second | Overlapping readers would still starve a writer |
| Lock only the keys that the token may write | A writer could still hold off an administrator's override, for as long as its conditions take |
| Lock no condition | Tried. A second tester (a model) showed that a `SADD` of 9,000 members was then refused 8 times in 10 while other clients renewed members |
| Check again only the conditions on changed keys | Not tried. A stream of large writes would still starve it |
| **Lock them after two scans in vain, if the token may write them all** | Adopted |

**Tests.** `TestConditionBlocksNoWriteAndSeesIt`, `TestConditionsEndUnderConstantWrites`, `TestRepeatedConditionsAreReadOnce`, `TestJobsOfOneTokenLeaveRoomAndEndWithIt`.

**Cost.** A condition over more than about 2,000 keys that the token may only read gets `overloaded` after 16 evaluations if they keep changing, unless one key keeps it false.
The first fix also caused [a wrong answer](../etcd/etcd-success-without-write.md).
