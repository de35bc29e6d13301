# The position of stored text in an nginx statement was guessed from one line

**Found by** an independent tester (a model).

**How it showed.** The key `default` was still a parameter after an indented `printf`, after a comment with a quote, and with its value on the next line; `=/admin` was a modifier of `location`. The valid map key `proxy` was deleted from a served file at the upgrade.

**Cause.** Regular expressions judged the line, joined the parameters of `map` and `geo`, and skipped any `printf` that starts with a constant. A key that is syntax counted as one that no earlier file can have.

**Fix.** A tokenizer gives the block, the position and the number of arguments. The print functions mark their operands. A file without a record of its entries is left alone if a key is syntax.

**Cost.** One pass over the output, only if it has a marked argument.

**Tests.** `TestStoredTextIsNeverAParameterOfNginxOrAFlagOfHAProxy`, `FuzzNginxStatements`, `TestFileWithoutRecordedEntriesKeepsAKeyThatIsSyntax`.
