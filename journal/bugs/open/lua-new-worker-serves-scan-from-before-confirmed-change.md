# A new Lua worker serves a scan from before a confirmed change

Found by an independent tester (a model).

**How it shows.** nginx follows 200,000 keys and reloads. A `put --wait` of a block in the next 30 ms passes, and a request from that address is admitted, in 4 of 8 rounds. No fault is needed.

**Cause.** nginx stops the old workers 100 ms after it starts the new ones. The old first worker applies the change and reports it, while the new one has pinned its scan at the index before. That one then publishes its rules, and rewrites the cache, before its watch starts.

**Untried fixes.** A worker reaches the node's current index before it first publishes its rules. Or the old workers stop reporting once a successor has announced itself.

**Test.** The reproducer `lua-new-worker-serves-scan-from-before-confirmed-change`.
