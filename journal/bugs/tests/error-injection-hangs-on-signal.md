# A test of disk errors could hang

**Found by** a developer (a model) who repeated each test on crowded cores.

**How it showed.** `TestEachDiskCallFails` timed out once. The store was blocked in an intercepted system call that nothing answered.

**Cause.** A poll of the kernel's listener reports `POLLERR` if a signal interrupts its wait for a lock. The test helper took that for the end of the intercepted thread.

**Fix.** It polls again.

**Test.** `TestInjectErrorsContinuesAfterSignals`, which hangs without the fix.
