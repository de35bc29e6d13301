# Resumed etcd watches made another token's live watch late

**Found by** an independent tester (a model).

**How it showed.** 40 watches resumed at random revisions of a log with 1.7 GB of changes. Another token's live watch, with a revision of 90 KB each second, fell 35 s behind.

**Cause.** A revision of over 64 KiB is encoded in one of four slots. The encoding acquired its two states inside the slot, and an old state waits for the store's single replay.

**Fix.** The states are acquired before the slot. In the tester's script the live watch is now at most 0.1 s late, and each resumed watch passed 32 to 324 revisions in 30 s.

**Test.** `TestRevisionsThatWaitForTheirStatesDelayNoOther`.
