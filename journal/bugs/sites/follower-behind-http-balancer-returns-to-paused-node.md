# Followers stalled behind a load balancer that assigns each request

**Found by** an independent tester (a model).

**How it showed.** With HAProxy in HTTP mode and one of two replicas paused, a write took up to 17.6 s. The tester also counted 18 connections from each follower at a paused upstream without any balancer.

**Cause.** The follower assumed that a new stream reaches the node that has just answered a poll. In a round robin it reaches the other one. The connections were the hedged polls, one each 200 ms for 5 s.

**Fix.** At an address that has led to several nodes, the request for a stream is repeated up to six times, each 100 ms plus two round trips, and the first response is kept. The slowest of 18 writes then took 2.0 s. At any other address, at most six polls are hedged.

**Cost.** Behind a balancer, a slow node may get several requests for one stream. Hundreds of followers with TLS at one paused node were not measured.

**Test.** `TestFollowerHedgesItsStreamBehindABalancerOfRequests`, `TestFollowerOpensFewConnectionsToItsOnlyUpstreamWhileThatIsPaused`.
