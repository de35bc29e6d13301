# After a silent drop of the MTU, each hop of a write found it in turn

**Found by** an independent tester (a model), who saw it once. It repeated on real processes without any link delay: packets over 1,300 bytes were dropped from an idle moment on. The next
write of 100 KB took 1.7 s, and reached the last site 1.9 s after that.

**Cause.** A path kept its large packets however long it was idle, and needs a second of losses to give them up. Forwarding, Raft and both hops of gossip each began that second only after the previous one.

**Fix.** After half a second without a large frame, a path splits frames again until a probe is answered. The same write now takes 36 ms.

**Cost.** Under a light load, large frames travel as two packets for one round trip, with a probe.

**Test.** `TestNothingIsLostAfterTheMTUShrankWhileIdle` failed at 9de40e7.
