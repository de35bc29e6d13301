# An upgraded template file took a new key for one that it had

**Found by** an independent tester (a model), by reading; a test then showed it.

**How it shows.** A file of 40c47cac has the key `~a{2}`, and the log has passed its index. `~a{3}` is put while `render` is stopped, and becomes nginx syntax too.

**Cause.** [The search for a key in the file](upgraded-template-stops-without-log.md) divides it into words, and so looked only for the key up to its first space, semicolon or brace.

**Fix.** The whole key is replaced by one character before the file is divided.

**Cost.** One more pass over the file for each such key, once after the upgrade. Keys that differ only in backslashes still count as equal.

**Test.** `TestFileWithoutRecordedEntriesOrALogTellsSyntaxKeysWithOneStartApart`.
