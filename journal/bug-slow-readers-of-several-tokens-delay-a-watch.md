# Slow readers of several tokens can delay another token's etcd watch

**Found by** an independent tester (a model).

**How it showed.** Two tokens had 24 watches that each read a revision of 10 MB at 2 Mbit/s. A third token's watch got a revision of 100 KB 10.5 s late, and 40.6 s in another run.

**Cause.** A revision is one message, and holds its memory until the client has read it. Each token stays within its 192 MiB, but two fill the 240 MiB of all, whose queue is in order of arrival.

**Fix.** None. These options were considered, and none was built:

- Letting a small reservation pass the queue. It helps only if the large ones happen to leave room.
- Limiting each token to a multiple of the free memory. The largest response then needs an empty cell, so it could starve.
- A further reserve for tokens that hold little. It raises the bound on memory, and helps only revisions that fit in it.
- Disconnecting slow readers. They resume at the same revision, and might never pass it.

**Test.** `TestMemoryOfTwoTokensDelaysNoWatchOfAThird` is expected to fail.
