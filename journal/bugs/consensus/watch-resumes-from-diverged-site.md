# A watch that left a diverged site resumed after an index of the lost log

**Found by** an independent tester (a model). `render` kept a lost key and never got an acknowledged block, while `--wait` passed.

**Cause.** The site ended its watches with `not_ready`, after which a client resumes elsewhere by index.

**Fix.** It ends them with `history_mismatch`, or with `compacted` while no leader has decided, so clients read again.

**Still open.** A client that leaves the site before the site knows resumes as before, unless the other node has yet to reach its index. It would have to present the hash of its last block, in every protocol that can. That was not attempted.

**Test.** `TestWatchOfALostLogCannotResume`. The reproducer `watch-resumes-after-index-of-lost-log` shows the rest.
