# A new or upgraded `render` dropped a block that an unrenderable key had replaced

**Found by** an independent tester (a model).

**How it showed.** One `apply` replaced `/files/` by `/files/board minutes/`. The file had neither, if that key was put again, if the `apply` fell into the upgrade, or if the log was gone.

**Cause.** The state before the key's last put can already have the key. An existing file was assumed to lack it. Without the log, an older wider key was taken for the earlier answer.

**Fix.** A file without a record continues from the stored state at its index. A new server steps back to a state without the key, and applies the selection's own rule from there; the separate comparison of answers is deleted. Without that state it writes no file, unless lookups are exact. Two histories that differ only in the deleted `/files/` leave equal stores, so the test that expected a file for one of them was replaced.

**Cost.** A new server without exact lookups cannot start beside an unrenderable key that is older than the log and the kept versions.

**Tests.** `TestNewServerOmitsAKeyOnlyIfItsLookupsKeepTheirAnswer`, `TestFileWithoutRecordedEntriesKeepsABlockThatALaterKeyReplaces`, `TestNewServerWithoutTheLogNoticesAReplacedKey`.

**Changed tests.** `TestNewServerWithoutTheLogOmitsAKeyBelowAnOlderOne` was removed. An independent tester (a model) judged that a documented loss of availability: its replacement checks the opposite, safer result.
