# A nested range was refused, or lost to the wider one

Found by two independent testers (models).

**How it showed.** With `--last-column`, `192.0.2.0` to `.255` inside `192.0.0.0` to `192.0.2.255` was refused as a duplicate key. `--non-atomic` kept the later row, and a `/32` lost to the outer range's bare address.

**Cause.** Each range was split into networks by itself, and two ranges can yield the same network.

**Fix.** The rows wait until their file is read, and the outer range leaves out a network that an inner one has. If the inner one expires first, that would leave a gap, so the file is refused.
A row of one network now takes part in the check for partial overlaps.

**Cost.** Such a file is held in memory, by a non-atomic import in parts of one transaction's size. Ranges in different parts or files, and ranges that are written as one key, were not compared until [a later fix](nested-range-in-another-file-loses.md).

**Tests.** `TestNarrowerOfNestedRangesWins` compares lookups with a model over 300 seeds. `TestRangesWithoutOneMeaningAreRefused`.
