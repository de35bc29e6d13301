# YAML records changed keys and values that look like numbers

**Found by** an independent tester (a model).

**How it showed.** In an array of records, `+4930123456`, `2027_01` and `0x1F` were stored as `4930123456`, `202701` and `31`, without a notice.

**Cause.** The converter took every scalar below depth 1 for part of a nested value. The fields of a record are at depth 2.

**Fix.** The depth of entries now follows the shape of the document. With `--flatten`, scalars stay as written in records too.

**Test.** `TestDocuments`, cases `numbers.yaml` and `nested-numbers.yaml`.
