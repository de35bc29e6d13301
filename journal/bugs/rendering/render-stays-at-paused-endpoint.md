# `render` took 8 s to leave a paused endpoint

**Found by** an independent tester (a model).

**How it showed.** With its first endpoint stopped by SIGSTOP, a file followed a change after about 8 s, where the manual says about 3.

**Cause.** A silent stream was closed after 5 s, and then opened again at the same endpoint, which took two probe timeouts more to fail.

**Fix.** Once a watch has received nothing for 3 s, the client asks all endpoints at once, and moves to one that answers as current.

**Test.** `TestWatchLeavesASilentEndpointBeforeItsProbeTimeout`.
