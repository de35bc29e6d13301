# An upgraded template file with a key that is syntax could stop

**Found by** an independent tester (a model). It is a regression from 40c47cac.

**How it shows.** After the upgrade of `render`, a file with the key `default` gets no change once the log has passed its index. That takes a repeated put and a statement that depends on all items, or another value while `render` was stopped.

**Cause.** `internal/cli/render/recovery.go` requires the file to have every statement of a rendering of that one item, such as `# 1 hosts`.

**Fix.** `render` compares that rendering with one of the same item under a plain key. The file needs only what the key itself adds: those statements, or else the words with the key, each with the first word of its statement.
Comparing a rendering of the whole state was rejected, because any change during the upgrade would stop the file.

**Cost.** One more rendering of one item. If the value has changed, and the template also prints that word for every other item, as in a `default` for each, the file cannot show that it had the key. It then stays as it is.

**Test.** `TestFileWithoutRecordedEntriesOrALogFindsItsSyntaxKeyByItsPosition`.
