# The scenario `expiry` left its first leader to chance

Found by CI, on an unchanged commit and a quiet machine.

**How it showed.** The scenario aborted with "none of [voter-1 voter-3] led after 10 restarts". It restarted all voters until one of two with a fast clock led.

**Cause.** Those elections are not independent draws. Only the two voters of the preferred region campaign first, and the last leader tends to have the longest log,
so it wins again. In eleven consecutive elections that I logged, voter-4 won nine and voter-1 two; the other three never did. With one of the two chosen voters outside that region,
the set-up depended on the other winning back a lead that it had lost. The loop also accepted any leader that it saw after the recovery, which need not have been the first.

**Fix.** The checks are unchanged. At first, two voters were killed early and missed a commit, so that the chosen voter would refuse them its vote. The other two reached only the chosen
voter until it had committed a write. All five start together, as before, and the leader reaches every clock. The scenario fails if another voter leads at that point.

**A failed attempt.** A star around the chosen voter elected nobody in 60 s. A restarted voter must hear from a majority before it votes, and the star's ends hear only its centre.

**That fix was not certain.** CI later failed with "voter-4 does not lead, although only it can win an election". A voter that has just started fetches the entries that it lacks and then campaigns,
so missing a commit does not keep it from winning. The product was right, and the checker found no violation.

The other four voters now start in a line, cut off from the chosen one. The inner two hear a majority and begin to vote, but nobody can collect three votes. The line then becomes a star around the chosen voter, in which
only that one can. This needs no difference between the logs. The checks are unchanged, and seeds 1 to 3 passed.

**Elsewhere.** No other scenario repeats a step until a chosen outcome occurs. The others take whichever voter leads, or draw from the seed.

**Test.** The scenario itself.
