# A follower that crashed twice while its upstream restarted counted twice

**Found by** an independent tester (a model).

**How it showed.** `--wait` and `verify` failed for the second process until it expired.

**Cause.** The loaded file counted that process's own predecessor as a second server of the name.

**Fix.** A predecessor no longer counts. It still cannot succeed the later process if it is heard again.

**Cost.** None.

**Test.** `TestFollowerThatCrashedTwiceIsSucceededAfterARestartOfItsUpstream`.
