# The schema check of one small value stopped all writes

Found by an independent tester (a model).

A value of 18 KB that repeated `1e999999` stopped every write for over 45 s. No election followed, and status said that writes worked.

**Cause.** A request under 96 KiB is evaluated in the sequencer's loop, within a budget that counted only reads of keys. Limiting numbers is not enough. The library's source shows more:

| Input | Work |
|---|---|
| Nested arrays under a recursive schema with two alternatives | Exponential in the depth |
| `uniqueItems` of arrays that differ only in signs or nesting | Quadratic, because its hash ignores both |
| A long string under a long pattern | Their product, in one call |
| `"format": "regex"` with `(?i)` and wide ranges | Each range visits all of its characters |

**Fix.** Each compiled subschema is wrapped in a meter that charges its work first, and aborts the library with a panic of its own. Patterns charge the same meter, and `uniqueItems` uses a sound hash.
A check that needs more than the inline budget continues in the background, never under a lock, and ends with its request. A repeated evaluation skips the values that have matched.
A value may take ten million steps and 16 for each byte. The first limit was a million, and a second tester (a model) showed that it refused 2,000 integers
under an `enum` of 500, which the library compares one by one. An `enum` is now a hash set.

| Option | Outcome |
|---|---|
| A goroutine with a timeout | It cannot be stopped, so each retry would leak a core |
| Estimate the cost by walking value and schema first | It must follow every alternative, so it would refuse values that the library checks quickly |
| A hook in `format` | It runs after `enum` and `const`, and sees no failures |
| **Wrap each subschema in place** | Adopted. Reflection finds them, because only an unexported field leads to the targets of `$dynamicRef` |

Compiling is charged too, so a large schema would have turned puts into background jobs after every `apply`. Compiled schemas now outlast a reload of the rules.

A leader whose loop hangs for another reason is [replaced](../consensus/hung-sequencer-keeps-leading.md).

**Tests.** `TestExpensiveSchemaCheckBlocksNoWrite`, `TestCheckEndsWithItsBudget`, `TestCompiledSchemaOutlastsReloadOfRules`. `TestMetersDoNotChangeResults` compares 22,500 seeded pairs of a schema and a value with the plain library.

**Cost.** The wrappers slow each check. A batch whose values need over 10,000 steps takes the background path.
