# Slow readers of several tokens can delay another token's etcd watch (open)

**Found by** an independent tester (a model).

**How it showed.** Two tokens had 24 watches that each read a revision of 10 MB at 2 Mbit/s. A third token's watch got a revision of 100 KB 10.5 s late, and 40.6 s in another run.

**Cause.** A revision is one message, and holds its memory until the client has read it. Each token stays within its 192 MiB, but two fill the 240 MiB of all, whose queue is in order of arrival.

**Fix, in part.** That tier has a reserve of 48 MiB without a queue. A token may use it only if as much stays free as the token then holds in the tier. So any number of slow tokens
leave room for a revision of half the size of theirs. Beside 32 watches of two tokens that each read 10 MB at 2 Mbit/s, a revision of 100 KB was 10 s late three times before, and never late after.

**Cost.** The bound on the memory of reads rises by 48 MiB.

**Still open.** A revision over 16 MiB has no reserve, and one as large as the slow ones waits once those have filled the reserve. Bounded memory cannot admit every such reader
while a message is held whole, and grpc-go sends only complete messages.

**Options that lost.**

- Letting a small reservation pass the queue. It helps only if the large ones happen to leave room.
- The reserve's rule for the whole tier. The largest response then needs an empty cell, so it could starve.
- Disconnecting slow readers. They resume at the same revision, and might never pass it.

**Tests.** `TestSlowReadersOfManyTokensDelayNoSmallerRevision` and `TestReserveAdmitsATokenThatNeedsLessThanThoseThatFillTheTier`.
`TestSlowReadersOfManyTokensDelayNoRevisionOfTheirSize` is expected to fail.
