# Invalid UTF-16, a mark in YAML and an exported deadline changed without notice

**Found by** independent testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A UTF-16 file that was cut inside a character stored U+FFFD. | The library's decoder replaces invalid input. | `textfile.Decode` turns it into invalid UTF-8, which every format refuses with its line. | `TestDecodeKeepsInvalidUTF16Invalid`, `TestTables` |
| A byte-order mark at a line's start vanished from a quoted YAML value. | Marks are removed before parsing, for concatenated files. | The removal is reported. | The cases `keys.yaml` and `doubled.yaml` |
| The export of an import differed from the first export. | It had nanoseconds, and an import stores microseconds. | `export` writes microseconds. | `TestExportWritesTheDeadlineThatAnImportStores` |

**Cost.** None known.
