# `history --archive --values` held every value in memory, many times over

Found by an independent tester (a model), among the documented limits.

**How it showed.** For 150 values of 800 kB the command took 984 MiB with `--json`, and 676 MiB for the table.

**Cause.** The search kept every value, and the command encoded all of them before it printed one.

**Fix.** A search keeps 8 MiB of values, and the page of each other one. The command reads, encodes and prints one value at a time. The same two runs take 56 and 63 MiB, and print the same bytes.

**Cost.** Beyond 8 MiB each page is read twice, the second time one after another. A read that fails leaves partial output, with an error.

**Tests.** `TestHistoryHoldsFewValues`, and the table in `TestArchiveDrill`.
