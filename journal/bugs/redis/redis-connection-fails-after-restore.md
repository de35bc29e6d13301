# After a restore, a Redis connection failed every read

**Found by** an independent tester (a model).

**How it showed.** A connection whose last write was lost in a restore got `history_mismatch` without end, while `PING` passed, so its pool kept it.

**Cause.** Reads wait for the index of the connection's last write, and nothing reset that.

**Fix.** One error reports the loss, and then the bound is dropped, as in the Go client. An index from `EPILOG.MININDEX` still binds.

**Test.** `TestLostWriteFailsOneReadOfItsConnection`.
