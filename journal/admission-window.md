# A window instead of rate limits

## Problem

Three quarters of a large publication's time was pacing. The leader estimated a rate, started from constants for the worst link, and raised the estimate by at most one rated load in each round of
feedback, which took 0.76 s. A separate rule then capped the rate at what a suddenly slower site could survive. Around these had grown a floor, a copy of it for staging, a reserve with two limits on the lag, a
prediction of the drain time, and rules for short transactions, single batches and series of batches.

## Design

What endangers a site is the amount of log on its way, not the rate. So the leader now bounds that amount, and the sites confirm it as they apply it. [The design page](../docs/design/admission.md) has the rules.
