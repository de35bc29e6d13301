# A template took 10.0 for less than 9.5

**Found by** an independent tester (a model), as a lead that a test confirmed.

**How it showed.** `lt` of two such numbers from `fromJSON` chose the wrong branch, without an error.

**Cause.** A number with a fraction keeps its text so that it prints as it was stored, and Go's template functions ordered that text.

**Fix.** `lt`, `le`, `gt` and `ge` order any two numbers by value, and refuse a number beside a string. `eq` is unchanged, and compares such numbers by their spelling.

**Test.** `TestTemplatesRequireEscaping`.
