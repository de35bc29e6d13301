# A blocked standard error stopped consensus, and a closed one ended the node

Found by an independent tester (a model).

**How it showed.** With the reader of their log pipes stopped, four of five voters elected no leader for 30 s, and a follower never left its dead upstream.

**Cause.** The logger wrote synchronously, from Raft's loop and under locks. Go also ends a program that writes to a closed standard error.

**Fix.** Every command that runs until it is stopped (the nodes, `render` and `archive`) writes standard error through a queue of 1 MiB. It drops what does not fit, and logs the count. Such a command also handles SIGPIPE.
A plain asynchronous queue was rejected: a crash, or the exec of a handover, would lose the lines that explain it. So a write to an idle queue waits for the output, for at most 5 ms.

**Cost.** A goroutine for each line. A program that embeds a replica passes its own logger, which this does not wrap.

**Tests.** `TestVoterLeadsAlthoughItsLogIsBlockedOrClosed` fails on the previous release. `TestBlockedOutputDelaysOneWriteAndCountsTheDroppedLines`.
