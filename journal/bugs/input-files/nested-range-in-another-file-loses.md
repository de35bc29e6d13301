# Nested ranges were not compared across files

**Found by** an independent tester (a model).

**How it showed.** If an inner range equalled a network of the outer one, and was in another file or part or written as one key, the input was refused or the outer range won.

**Cause.** Only the rows of one file with a last column were compared.

**Fix.** Each network of a split range remembers that range, and of two entries for one network the inner one wins.

**Cost.** A non-atomic import of networks keeps about 60 bytes for each. Ranges of different files that overlap in part are refused only if they share a network, and only by an atomic command.

**Test.** `TestNarrowerOfNestedRangesWins` has two more layouts. `TestInnerRangeOfOneKeyMustNotExpireFirst`.

**Wrong guesses and rejected options.** The reproducer passed two paths to `apply`, which takes one, so it failed with a usage error. Ported to a directory, it fails with 40c47cac and passes now.
