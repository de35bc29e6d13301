# A Markdown table saved as CSV stored its row of dashes

**Found by** an independent tester (a model), as a lead.

**How it showed.** `| --- | --- |` below the header became the key `---` with the value `---`.

**Cause.** `|` is a valid separator, and that row has a field for each column.

**Fix.** A row of only unquoted dashes, with optional colons, is refused if the separator is `|`. It is not skipped, since it could be data.

**Cost.** A real row of that form needs a quoted field.

**Refuted with it.** A quoted first field that starts with `#` is a row, as the manual says. Such a line is refused only where any other row would be, as with too few fields.

**Test.** `TestFilesWithOtherMeaningsAreRefused`.
