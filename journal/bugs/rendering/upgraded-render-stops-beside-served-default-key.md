# An upgraded `render` stopped beside the key `default`

**Found by** an independent tester (a model).

**How it showed.** 40c47cac served the stored key `default` as the default of an nginx `map`. After the upgrade no change was installed.

**Cause.** The key is unrenderable now, and omitting it could admit every unknown host.

**Fix.** A file without a record of its entries keeps the keys that are syntax and were stored at its index. `.NAME.entries` lists them from then on, until they are deleted. No other key becomes syntax.

**Cost.** Such a template is executed once for each item. A new server does not get the key, which the log says.

**Tests.** `TestFileWithoutRecordedEntriesKeepsAKeyThatIsSyntax`.

**Changed tests.** An independent tester (a model) judged the two changed tests of a file without recorded entries as strict, with new expectations. The one of syntax had no case without the log, which hid [another bug](upgraded-template-freezes-after-repeated-put.md).
