# An upgraded template file stopped after a repeated put of `default`

**Found by** an independent tester (a model), in a review of [the earlier fix](upgraded-render-stops-beside-served-default-key.md). It was a regression from 40c47cac.

**How it showed.** After a put of the same value, and once the log had moved past the file's index, the upgraded `render` installed no change.

**Cause.** Such a put advances the key's index, but not that of the file. So the key seemed newer than the file.

**Fix.** `render` formats that entry alone, and looks for its statements in the file, besides the template's own. Comparing whole files was rejected, because any change during the restart would stop the file again. The index of the key's creation would tell it too, but the HTTP API does not send it.

**Cost.** One read of the file. It still stops if the key's value has changed while `render` was stopped and the log is gone, or if the template prints all keys in one statement.

**Tests.** `TestFileWithoutRecordedEntriesOrALogKeepsOnlyItsOwnSyntaxKey`.
