# A large deletion beside a writer was staged five times, or killed the leader

**Found by** an independent tester (a model) of the fix that omits deletions of absent keys, which had caused both. 999,000 deletions got a leader of 1,800 MiB killed if those keys were put or expired meanwhile. With a `delete_prefix`, 70 MB took 34 s instead of 7.

**Cause.** Each such write repeated the evaluation, with uncharged copies of every key, and a changed list could not always be patched.

**Fix.** That fix is undone for requests over 1 MiB: they log every deletion, as 40c47cac does. A watch's needless deletion is the lesser harm, and stays a known issue.

**Test.** `TestPutOfADeletedKeyDoesNotRepeatALargeStaging`. Only the tester's script measured the memory.
