# A vouch gave up on a site that held the writes

**Found by** an independent tester (a model).

**How it showed.** The surviving voters needed a snapshot from a site with an uplink of 2 Mbit/s. After 30 s the leader started the new history from its own old state, although data was arriving.
The site followed it and dropped every key.

**Cause.** The leader took the bytes of complete chunks for progress. A chunk took longer than the timeout.

**Fix.** The timeout runs only while no transfer or installation is in progress, and the disk is not full.

**Cost.** Writes stay refused for the whole download: 140 s in the tester's script. To give up on a slow site, stop it.

**A second cause,** from the same tester. The voters had spooled live blocks that began beyond the site's head. Catch-up takes a snapshot only from a source that reaches the spool,
so no byte flowed, and every key was lost again. While it prepares a branch, the leader now takes any later state once no such source has answered for 3 s. It also drops a target that
nobody holds for an older one. Other nodes do not, since a brief partition would then cost them a download in progress.

**A third cause,** from another tester. The site was enrolled after the survivor had stopped. It told the leader its head by gossip, but was on neither the leader's roster nor its membership list, so
catch-up never asked it. While it prepares a branch, the leader now asks every peer that has a session with it.

**Tests.** `TestCatchUpIsWorkingOnlyWhileASourceSends` and `TestReceiverTakesTheStateOfAnOutdatedSourceAfterAVouch` run in virtual time. `TestPeerWithASessionBecomesACatchUpCandidate` covers only the list
of peers; the third cause needs a minute and chance on real processes. The testers' three scripts pass.
