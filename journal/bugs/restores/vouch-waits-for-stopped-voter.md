# A vouch waited for good for a voter that had been stopped

**Found by** a model, from a lead of an independent tester (a model). 40c47cac has it too.

**How it showed.** One of three voters had been restored alone, and the other two were vouched for. The vouch waited for the later history, and its alarm said to stop that voter. 135 s after the stop it still waited.

**Cause.** Only a failed poll ends that wait. Catch-up polls voters only while the replicas lack something, and nothing of a later history counts as missing.

**Fix.** A search keeps polling the voters while one of them has later writes. Writes resumed 34 s after the stop.

**Cost.** A few polls a second during that wait.

**Test.** `TestSearchNoticesThatANewerVoterHasStopped`.
