# A table without a header was split inside its keys

**Found by** an independent tester (a model).

**How it showed.** With `--no-header`, the row `acme|eu`, tab, `100` of a `.tsv` file stored the key `acme`. So did `acme,eu;100` after the line `sep=;`.

**Cause.** The first separator character of the first row decided.

**Fix.** A `sep=` line decides, and then a tab in a `.tsv` file or as the first separator. Otherwise the file is refused if a second character also splits every row into equally many fields.
A `sep=` line with any other character, which used to be skipped, is refused.

A second tester (a model) showed that this check counted separators between quotes, so it refused valid CSV and missed a field of several lines. It now leaves quoted text out.
A later `sep=` line, as in concatenated files, was stored as a key, and is refused.

**Cost.** A file such as `a,x;y`, in which every value has the same number of semicolons, needs quotes or a `sep=` line.

**Test.** `TestTables`: `bars.tsv`, `declared.csv`, `colon.csv`, `quoted.csv`, `multiline.csv`, `concatenated.csv` and `ambiguous.csv`.
