# A Go client with short deadlines never left a stale site

**Found by** an independent tester (a model), in [the fix for reads at a cut-off site](go-client-discards-answer-of-cut-off-site.md).

**How it showed.** A client listed its site and a voter 170 ms away, and read with a timeout of 200 ms. The site lost gossip, and all 20 reads returned the old value.

**Cause.** Each read stopped waiting for the probe after 150 ms. The probe then found the voter current, but nothing used that result.

**Fix.** A probe that a call has stopped waiting for moves later calls to the fresher endpoint. The call that started it still gets the stale answer, with a warning.

**Test.** `TestProbeThatOutlastsAReadMovesLaterReadsToACurrentEndpoint`.
