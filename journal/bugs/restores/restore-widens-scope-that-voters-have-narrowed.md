# A restore gave a site of followers back a prefix that the voters knew was taken from it

**Found by** an independent tester (a model).

**How it showed.** A partner's site lost `secrets/` after the plan was created. The restore succeeded without a notice, and the partner's follower received that prefix again.

**Cause.** `checkRevocations` compared the voter's own tokens, retired sites and certificates with the plan, but no prefixes.

**Fix.** The plan lists the prefixes of each site of followers. A voter whose newer state has narrowed one refuses the plan, and names the remedy.

**Cost.** None. A narrowing has no receipt, so by reading a vouch can still lose one. Neither does the check cover a state that an earlier restore has lost.

**Test.** `TestPlanIsRefusedWhereTheVoterHasNarrowedAScope`.
