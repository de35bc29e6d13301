# After a vouch, lagging sites took the only source's bandwidth from the voters

**Found by** an independent tester (a model).

**How it showed.** Three empty voters were vouched for, and one busy site had the newest 40 MB. Beside seven other sites that downloaded it too, no write committed within 150 s, against 58 s without them.

**Cause.** A source admitted transfers whatever the receiver's role, so the voters' share fell with the number of sites.

**Fix.** For 3 s after each request of a voter, sites get only the first half of the source's backlog. In one run each, side by side, the tester's script had its first write after 72 s with the fix, and none within 110 s without it.

**Cost.** Sites download more slowly from a source that a voter is using. The simulators' sources do not model the roles.

**Test.** `TestSitesLeaveHalfOfTheBacklogToADownloadingVoter`.
