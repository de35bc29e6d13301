# A reload cut off a client that was still reading

**Found by** an independent tester (a model). It was a regression of the fix for stalled clients.

**How it showed.** A `GET` of 16 MB at 100 Mbit/s lost its connection after 11 MB. So did a large etcd Range.

**Cause.** The 500 ms of a suspension bounded the whole response, whatever its progress.

**Fix.** They bound a pause: Redis renews the deadline for each piece, and the etcd listener counts a connection's writes.

**Cost.** A slow reader again holds the other clients, for up to the suspension's 3 s. The etcd listener does one atomic addition for each write.

**Test.** `TestClientsThatKeepReadingFinishLargeResponses`.
