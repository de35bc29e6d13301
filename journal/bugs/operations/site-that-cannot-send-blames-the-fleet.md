# A site that could not send called every other node unreachable

**Found by** an independent tester (a model).

**How it showed.** With only its outbound UDP dropped, `status` at that site listed the healthy fleet as `unreachable`.

**Cause.** A node counted as cut off only if no packet arrived, and peers kept probing this one.

**Fix.** Gossip notes how long none of its probes has had a reply. A stale node is also cut off after 1.8 s of that, and names the cause.

**Test.** `TestReplySilenceOutlastsPacketsThatAnswerNothing`. On real processes with a packet filter, `TestStatusAtASiteBehindAFirewall`.
