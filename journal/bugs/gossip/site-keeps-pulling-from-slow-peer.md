# A site kept pulling from one slow peer

**Found by** an independent tester (a model), on real processes. A site had suspended push, and the path from the voter that served its pulls then narrowed to 1 Mbit/s.
It fell 16 to 21 s behind, beside five healthy peers.

**Cause.** Only a silent holder was replaced, and the pace followed whatever the holder delivered. Newer summaries and timeouts had often moved the pulls by accident,
until [paced responses](responses-overflow-short-queue.md) ended that.

**Fix.** A replica that is behind tries another holder if shards arrive at less than two thirds of the required link rate for 400 ms, or if its gaps keep increasing for 2 s.
It repeats the outstanding pulls there. For 30 s it ranks a slow holder by the rate that it delivered, after untried peers and before those that answer no pulls.

**What failed.**

- With the whole required rate as the threshold, a pausing site replaced healthy holders, and reached 4.3 and 5.0 s in 2 of 96 simulations. The threshold is lower now, and halved after a pause.
- A site whose own link stayed narrow left the slow holder, but still drifted to 3.4 and 3.7 s in two of three real runs. Push had taken its overflow for a random loss of 22%.
  So responses that lost as much raised both the pace and the parity. A loss above 7% now raises the parity only slowly, and is no reason to raise the pace.

**Cost.** A site whose own link is the limit may try a more distant holder for nothing. With pauses and a queue of 15 ms, the worst of 16 seeds rose from 2.3 to 2.8 s.
Of 192 simulated bursts without a slow path, two exceed 3 s, as before.

**Tests.** `TestSiteReplacesSlowHolder` failed in all six cases, at 4.3 to 14 s. `TestOverflowOfResponsesDoesNotRaiseThePace` failed too.
