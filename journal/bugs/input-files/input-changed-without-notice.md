# Input files were changed or skipped without a notice

**Found by** an independent tester (a model).

**How it showed.** A CRLF inside a quoted CSV field became LF. `readme.com.yaml` in a directory was skipped, so `apply` deleted its keys. `#BEZUG!` and the key
`2E+11` were stored.

**Cause.** `encoding/csv` converts line ends inside fields. Every name that starts with `readme.` counted as a README, and skipped files were reported only with
`--format=files`. The patterns knew only English errors, and only rounded numbers with a fraction.

**Fix.** If a row ends in LF, a CRLF in its fields is kept. If it ends in CRLF, Git or an editor may have converted the whole file, so the field gets LF as in
the original, with a notice. A README needs the extension of a document, and every skipped file is reported. The patterns cover other languages and whole
numbers.

**Cost.** An unquoted cell of capitals between `#` and `!`, such as `#SALE!`, must be quoted.

**Test.** `TestTables` and `TestDirectorySkipsOnlyReadmesAndSaysSo`.
