# With a round trip over 600 ms, no leader ever committed

**Found by** an independent tester (a model).

**How it showed.** With a steady round trip of 650 ms between the voters, 24 leaders stepped down in a minute, and no write committed. A leader from before the delay kept working, so one restart turned slow writes into an outage.

**Cause.** `quorumTimeout` counted from the election, but the first response to a new leader takes a round trip.

**Fix.** It counts from when that response is due, by the round trip that the probes measure.

**Failed attempt.** Such an election still takes several terms: in the simulation 3 to 10 s at 600 ms, and up to 48 s at 2 s. Adding the round trip to the candidates' timeout made most of them slower, so that was dropped.

**Cost.** A leader that is cut off as it is elected steps down one round trip later.

**Test.** `TestElectionWithARoundTripAboveTheQuorumTimeout`.
