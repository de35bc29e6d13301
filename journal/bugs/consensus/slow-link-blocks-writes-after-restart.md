# With a round trip over 1 s, a restarted cluster never committed

**Found by** an independent tester (a model), who checked [the fix for elections on such links](slow-link-prevents-election.md).

**How it showed.** Five voters with data restarted at a round trip of 1.1 s. The leader was stable, but no write committed in 90 s.

**Cause.** A first leader needs the clocks of a majority. It used their tolerance of 1 s as the timeout, and asked again without end.

**Fix.** It waits 3 s for a majority, and still only 1 s for the others. A slow response makes a clock look earlier, so no key expires early.
Real voters then committed after 13 s at 1.1 s, and after 19 s at 1.8 s.

**Test.** `TestFetchMajorityTime`, with distant peers.
