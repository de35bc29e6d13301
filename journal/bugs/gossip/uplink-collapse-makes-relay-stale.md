# A relay went stale when its uplink collapsed into a deep queue

**Found by** an independent tester (a model), after [the fix for narrow uplinks](narrow-uplink-makes-relay-stale.md). With ten real sites at the rated load, one uplink dropped to 500 kbit/s
with a queue of 1.5 MB. The queue took 500 KB, and the site reported up to 8.3 s of staleness. It recovered after 11 s; in the tester's run it never did.

**Causes.**

- The window was half a second of the highest rate that the uplink had ever carried.
- Each child repeated its probe every 50 ms, and each repetition got a reply. With 39 simulated children that was twice what the uplink carried. The site repeated its own probes too.

**Fix.** A probe follows every 40 KiB of shards. While a reply is overdue, at most 80 KiB are unconfirmed, so the window closes after a round trip and healthy relays keep the large one.
A probe or a reply is not repeated for half a second while the first still waits in the queue. The real site now peaks at 1.7 s, and is current after 3 s.

**What failed.** The window alone left a site in a group of 40 at 3.4 to 3.8 s. Sending a quarter of the probes had changed nothing earlier, because most of the bytes were replies.

**What remains.** The shards of one round trip are sent before any signal can return. In 1 of 288 simulated runs, a relay of twice the usual traffic reported 3.7 s.
At four times the rated load, eight runs reported 2.9 to 7.2 s. Those are overstatements: the push continued, and the site applied every commit within 0.7 s.

**Cost.** A relay sends about 20 probes a second instead of 10. The mean p99 of a simulated group of slow hosts was 61.5 ms with a first form of the fix, and 62.1 ms without, over 24 seeds.

**Test.** `TestRelayStaysFreshWhenItsUplinkNarrows`, which had been expected to fail.
