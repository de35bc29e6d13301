# Pulls recovered too slowly on a narrow link with a short or long queue

**Found by** an independent tester (a model), as part of [another bug](../admission/short-transaction-delays-site.md). The simulator had only queues of 50 ms, where
[four seeds](../admission/flood-delays-pausing-site.md) failed. With 15 ms, the rated log in blocks of 130 KB left a site with a quarter to spare up to 19 s behind.

| Cause | Fix |
|---|---|
| A response was one burst. A short queue dropped its end, and the link was then half idle | A pull states a rate, at which the holder sends |
| Each pause of the host left the link idle, which lowered the pace | Such a host pulls 300 ms ahead, and a low pace grows faster |
| A small block counted as 1,392 bytes, so the lowest pace pulled 47 of the leader's 50 blocks a second | The pace counts the size of the response |
| Push resumed with dozens of blocks missing, which were then pulled at once | It waits for that backlog, and pulls stay paced for another second |
| Pulls left their voter whenever another peer's summary was newer | They stay with it |
| Behind a queue of 500 ms, a suspension waited 1.2 s for a timeout, and a pausing site could not prove its queue in time | A long queue needs no timeout, and late replies of different peers count separately |
| The estimate of the loss stayed at 22% or fell to 0.2% for as long as pulls lasted | Responses correct it |
| Without parents, a replica learned late of new blocks and of its queue | It probes its holder every 100 ms, and pulls more slowly until a long queue has drained |

The table counts the runs past 3 s at a site that is alone in its region, half of them with 5% loss.

| Queue | The link narrows, before | Now | Pauses and a burst, before | Now |
|---|---|---|---|---|
| 15 ms | 5 of 8, up to 4.2 s | 0 of 96 | 3 of 8, up to 4.7 s | 0 of 96 |
| 500 ms | 6 of 8, up to 3.5 s | 1 of 96, 3.12 s | 4 of 8, up to 4.2 s | 1 of 96, 3.26 s |

**What failed.**

- Pulling a few shards at a time also fixed short queues. But every block then took two round trips, and a distant lossy site stayed on pulls after its link had widened.
- Suspending regardless of pauses still put starved leaves past 3 s, on 13 of 24 seeds. Three late replies of different peers as proof did on one of 48, so it takes four.
- A gain of 1.12 instead of 1.2, and always pulling 50 ms ahead, each failed more runs with pauses and a short queue.
- A draft passed those simulations, but left a real site 3.3 to 3.5 s stale in three of five runs with a queue of 500 ms. That showed the last cause.
- That draft also reached only three quarters of its pace, which therefore never grew, and kept returning to peers that answer no pulls. Two older tests failed.
  The pace now also grows whenever responses show neither a queue nor more loss, and such peers are avoided.
- Taking any recent suspension as proof of a full link put a starved replica 4.2 s behind, on one of 48 seeds. Shards must also arrive near their peak rate.

**What remains.** The two runs in the table, both with loss. Behind such a queue each attempt of a pull takes about 0.9 s, so two lost ones use up the promise. The pausing site does not suspend push in time.
[Both were fixed later](lost-pulls-delay-distant-site.md).

**On real processes.** On five cores of a busy machine, `narrow-link-flood` passed its one run. `floor` failed two of four, and the earlier build none of four. Every refusal in those two came from
a forwarding node's limit on slow answers. Run side by side on those cores, both builds failed twice, with 191 to 350 refusals.

**Cost.** A pull has a further optional field. An earlier release ignores it and answers in a burst. A holder wakes for every two shards of a paced response.

**Tests.** `TestNarrowLinkStaysFreshWithAShortOrLongQueue` and `TestDistantSiteRecoversFromBurst` failed in all their cases.
`TestResponsesFollowTheRateOfTheirPulls` and `TestPacedPullsKeepUpWithSmallBlocks` guard the new rules.
