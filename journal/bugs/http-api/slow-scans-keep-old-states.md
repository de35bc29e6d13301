# Slow scans kept old states in memory without limit

**Found by** a model that read the code, and then measured on real processes.

**How it showed.** 400,000 keys were replaced every 30 s. After each time, one more client started a scan and read it at up to 20 KB a second. The node grew by about 60 MiB for each, to 735 MiB after twelve,
while a node without readers stayed at 190 MiB.

**Cause.** A response keeps its view, and so the key indexes and chunks that later checkpoints replace. A client has only to take 64 KiB in 30 s, so a page can last eight hours.
The same held for a large value, and for a watch that is sending a large transaction.

**Fix.** The store groups those responses by their base. Beyond five old bases, it aborts the responses of the oldest. The same run then levelled off at 588 MiB, with six of fourteen scans open.

**Not chosen.** A time limit for a page would also end a lone slow reader, which keeps only one state. Refusing new readers would let the slow ones keep out the others.

**Cost.** A slow client can lose its connection, and must retry. Backups are exempt, since they need an administrator and may take hours.

**Tests.** `TestSlowReadersKeepABoundedNumberOfStates` and `TestOnlyStreamsOfTheOldestExcessStateAreAborted`.
