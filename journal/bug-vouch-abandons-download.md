# A vouch gave up on a site that held the writes

**Found by** an independent tester (a model).

**How it showed.** The surviving voters needed a snapshot from a site with an uplink of 2 Mbit/s. After 30 s the leader started the new history from its own old state, although data was arriving.
The site followed it and dropped every key.

**Cause.** The leader took the bytes of complete chunks for progress. A chunk took longer than the timeout.

**Fix.** The timeout runs only while no transfer or installation is in progress, and the disk is not full.

**Cost.** Writes stay refused for the whole download: 140 s in the tester's script. To give up on a slow site, stop it.

**Test.** `TestCatchUpIsWorkingOnlyWhileASourceSends` checks the signal in virtual time, with and without a source. The tester's script passes.
