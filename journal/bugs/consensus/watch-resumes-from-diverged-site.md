# A watch that left a diverged site resumed after an index of the lost log

**Found by** an independent tester (a model). `render` kept a lost key and never got an acknowledged block, while `--wait` passed.

**Cause.** The site ended its watches with `not_ready`, after which a client resumes elsewhere by index.

**Fix.** It ends them with `history_mismatch`, or with `compacted` while no leader has decided, so clients read again.

A client that leaves the site before the site knows needed [another fix](watch-resumes-after-index-of-lost-log.md).

**Test.** `TestWatchOfALostLogCannotResume`.
