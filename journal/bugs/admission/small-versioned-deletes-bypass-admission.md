# Small deletes of large versioned values made a site stale

**Found by** an independent tester (a model). 600 deletes a second of versioned values of 16 KB left a site with 2.3 times the rated link 5 s behind. 9de40e7 had it too.

**Cause.** The floor was charged the 30 bytes of each request, which logged 16 KB.

**Fix.** Beyond the fleet's limit, a small write pays the floor for the version records that its changes do not account for. The site then stayed within 0.8 s, in one run.

**Cost.** 1,886 of those 3,000 deletes were refused with `overloaded`. The floor cannot cover previous values of any size and keep a site fresh, so the manual now says how they count.

**Test.** `TestSmallDeletesOfLargeVersionedValuesFollowTheSite`. Its first form, with the tester's sizes, reached 10.6 s before the fix.
