# After a vouch, a restore to an earlier time gave the state of the vouch

Found by an independent tester (a model).

**How it showed.** A vouch continued from a site that had been cut off for 40 s. `restore plan --at TIME` for a time within those seconds then exited 0 with the site's state, which lacked 40 confirmed writes that the archive had.

**Cause.** The block that certifies a vouch's first checkpoint inherits the surviving state's time, and the replay took the last checkpoint before the target by that time. The retention deleted the replaced history early by the same amount, and `history --since` could omit its notice of the vouch.

**Fix.** `findBase` serves the replay and the retention. If a history's first checkpoint has its certificate's time, it counts from the next block, whose time is from the leader's clock. Only readers change, so existing archives are read correctly.

**Rejected.** Choosing the first history whose log passes the target: after a clock that jumped ahead, and a restore that undid it, the old history would answer for all later times.
My first version distrusted a restore's certificate too. The seeded test showed that it refused the first 200 ms of each restored history.

**Cost.** Up to four more requests for a target in a history's first checkpoint interval.

**Tests.** `TestInheritedTimeOfAVouchHidesNothing`, and the seeded `TestRestoresVouchesAndOutagesMatchTheRecord`.
