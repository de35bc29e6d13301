# A copy of the only voter that kept its address formed a second cluster

**Found by** an independent tester (a model).

**How it showed.** A snapshot of the voter's volume started on another host with an unedited `epilog.yaml`, and acknowledged writes.

**Cause.** Only a changed `address` counted as a move. A host that lacks the address passed for one behind NAT.

**Fix.** A voter records in `held-address` that its host has had the address. If the only voter then starts on a host that lacks it, it waits for `member confirm-move` or for the address. Several such copies send to the originals' addresses, so they never elected a leader.

**Cost.** An only voter that moves behind NAT needs the confirmation. One that starts before its interface has the address, or before its DNS record follows it, waits for that.

**What no design can detect.** Take the disk at one instant, and two runs from it. In the first, the host restarts while the sites are unreachable, and the only voter must lead. In the second, a copy starts in a network that gives it the same addresses, or the same NAT, while the original runs elsewhere.
Every file, system call and packet that the process sees is the same in both, so it leads in both. Hardware identifiers do not separate them: a snapshot can carry them, and a real restart on a spare host changes them. Only a third party that both must ask could, and that is a second voter.

**Test.** `TestOnlyVoterNeedsAConfirmationOnAHostWithoutItsAddress`.
