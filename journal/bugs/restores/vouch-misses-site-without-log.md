# A vouch lost the writes of a site without a log

**Found by** an independent tester (a model).

**How it showed.** The only newer site had removed its log to make room for a snapshot, and had restarted. The new history started 2 s after the election, without its 700 writes. The site saved them.

**Cause.** The leader searched only once gossip had shown it a later signed block, and that site had none to show. A site in a later history was not counted either.

**Fix.** One rule: before each branch, catch-up polls every site and voter, with or without a gap. The leader waits for the newest position that any of them or gossip has reported.

**Cost.** Each poll that gets no answer takes `PollTimeout`, for up to 12 near sites, 10 distant ones and 3 voters at a time. So a vouch with a stopped voter takes a second or two longer,
and one with 900 stopped sites about four minutes. A reported position is not signed, so a stolen replica key can delay a vouch until the site that the status names is cut off.

**Tests.** `TestVouchWaitsForANewerSiteWithoutALog` was an expected failure. `TestEveryPeerIsPolledAfterAVouchWithoutAGap`, `TestPeerInALaterHistoryIsReportedAfterAVouch`,
`TestVouchWaitsUntilEveryPeerWasPolled` and `TestVouchWaitsWhileANewerPeerAnswers` cover the parts.
