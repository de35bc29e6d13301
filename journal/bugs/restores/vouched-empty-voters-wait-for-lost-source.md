# Vouched voters without data ignored a site with an older state

**Found by** an independent tester (a model).

**How it showed.** Every voter was emptied and vouched for. The only site with the newest state died during their download. No leader was elected, although a site with an older state ran.

**Cause.** Only an elected leader accepted a source that lacked the newest known blocks, and a voter without a state cannot recreate a Raft log.
Also, a site that was itself downloading the lost state offered only that download. By the code, an elected leader would have missed that site's writes too.

**Fix.** A vouched voter without a state of the current history accepts such sources too. Its polls then ask for each source's newest complete checkpoint. A site of an earlier release ignores that request.

**Failed attempt.** With only the first half of the fix, the tester's script still failed.

**Cost.** As after any vouch, the writes that only the unreachable site holds are lost unless it returns before the new history starts.

**Tests.** `TestOutdatedSourceOffersItsStateDuringAStalledDownload`, `TestVouchedEmptyVoterCatchesUpFromAnOutdatedSite`.
