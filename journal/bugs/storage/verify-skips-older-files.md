# The default verify said `equal` beside a damaged file

**Found by** an independent tester (a model). With over 1 GiB of files, it read only the newest, and repeating it never reached the others.

**Fix.** The limit is gone: every run checks the hash of every file. A notice about the unread share would have left the default wrong.

**Cost.** About a second for each further GiB of files that are in the page cache, by the earlier measurement of the first. It was not measured at 30 GB. Up to 5 GB of data nothing changes.

**Test.** `TestVerificationFindsAnyChangedChunk`.
