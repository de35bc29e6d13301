# A watch took the Go client's one `HistoryMismatch`

**Found by** an independent tester (a model). After a restore, 119 of 400 clients with a background watch read an older state without an error, and none of 400 without a watch. That explains one report of the record check.

**Cause.** The first call that met the new history reset the client's highest index, and a watch is usually first.

**Fix.** A loss that only a stream has reported stays pending until a read has reported it too.

**Cost.** The scan after a watch's error can fail once more. The manual's loop repeats it.

**Test.** `TestMismatchWithoutAnIndexForgetsOnlyALostOne`, which required that read to succeed, and now requires its one error.
