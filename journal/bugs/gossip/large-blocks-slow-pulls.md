# Blocks larger than the queue of a narrow link left that link half idle

**Found by** the model that fixed [the pace of expiry](../admission/expiry-bypasses-admission.md). A real site received about 500 of its 850 KB/s, and fell 6 s behind.
In the simulator, the rated log in blocks of 130 KB left a site with a quarter to spare up to 16 s behind.

**Cause.** The queue drops the end of such a response. The pace waited for every requested byte, but followed the rate of those that arrived, so it kept falling.

**Fix.** Once responses have been truncated for 1.5 s, a pull delays the next by at most 50 ms. That simulated site stays within 1.9 s on ten seeds.
A distant one, with and without loss, stays within 2.8 s in 20 runs, which had all passed 3 s, at up to 15.6 s.

**What failed.** Free repeats of a pull left it 16 s behind, cheap ones 7 s, and a pace that falls only with a queue 12 s. A bound of 75 ms left it 3.8 s behind, and one only while the link has no queue 3.3 s.

A bound that always applies failed `TestLinkThatNarrowsDuringBurstStaysFresh` on seed 31 of 48, at a distant site with 5% loss. One from the first truncation did on 2 of 144 seeds, at up to 3.4 s.
Seeds 4 and 38 of the test with pauses were blamed on the bound too, but failed because of [a change to the estimate of the loss](../admission/flood-delays-pausing-site.md).

**Cost.** That distant site still reaches 3.1 s on one of those 144 seeds, and on none without the bound. The fix stays, because the old delay was far longer and took only the rated load.
The rule was measured only with queues of 50 ms. [Paced responses](responses-overflow-short-queue.md) have since replaced it.

**On real processes.** `narrow-link-flood` needs eight cores. On four busy ones it exceeded 3 s in all four runs with drafts of this fix or of the pace of expiry, and the earlier build passed its one run.
On ten idle cores it passed with a draft and with the final build, within 2 s, and so did `lossy-narrow-link-flood`. Large blocks alone were not rerun on real processes.

**Test.** `TestNarrowLinkCarriesBlocksLargerThanItsQueue` failed before.
