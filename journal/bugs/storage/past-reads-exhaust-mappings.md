# Reads at a past index used up the memory mappings

**Found by** an independent tester (a model).

**How it showed.** One client read different keys at an index before the newest checkpoint. After about 100 reads, a voter with 3 GB had 65,532 mappings and
exited.

**Cause.** Each replay maps the checkpoint's chunks again. Only the garbage collector unmaps them, and it runs by the size of the heap.

**Fix.** Package `mapped` starts a collection after every 8,192 mapped files.

**Test.** `TestUnreachableMappingsAreCollectedWithoutHeapGrowth`, whose process died without the fix.

**In the tests.** Under the race detector, the store's tests also reached that limit, at 62,770 mappings, once the crash tests had grown. Each test's cleanup kept every store that it had opened reachable.
It now holds a weak reference, and the peak is 7,800.
