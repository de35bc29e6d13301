# A restart or a reload of a follower hid a hung one of the same name

**Found by** an independent tester (a model).

**How it showed.** Two followers on one host had the default name. One hung, and `--wait` failed until the other was restarted or reloaded. Then it passed.

**Cause.** A new process succeeded every silent one of its name, and a reload counted as a new start.

**Fix.** A reload inherits the start time. A data directory has a random ID, and a process succeeds one with another ID only if that fell silent before its own directory existed.

**Cost.** One small file. Clones of one data directory still pass for one server after a restart. So does a hung follower that was the only one of its name when its upstream restarted, since the registry's file has no times.

**Test.** `TestRestartOfAFollowerKeepsItsSilentNamesakeRegistered`.
