# A scoped follower stayed with a degraded upstream during a large value

**Found by** an independent tester (a model).

**How it showed.** The link to the first upstream fell to 50 KiB/s during a value of 1 MiB. The next rule arrived after 21.5 s, although the second upstream was healthy.

**Cause.** An earlier fix let only silence end a frame that cannot be resumed.

**Fix.** A follower that falls behind within such a frame tries each upstream once, and then stays. Making the frame resumable would have changed the protocol.

**Cost.** On a narrow link of its own, a follower discards a few seconds of each large value, doubling with each upstream. The last one that it tries may be the slowest.

**Test.** `TestUnresumableTransferTriesEachUpstreamOnce`, which replaces a test that required the bug.
