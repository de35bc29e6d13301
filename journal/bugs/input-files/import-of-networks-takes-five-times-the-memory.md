# An import of plain addresses took five times the memory

**Found by** an independent tester (a model) of the fix for nested ranges, which had caused it: 727 MiB instead of 195 for 4 million addresses.

**Cause.** Every key that might be a network got an entry in a map.

**Fix.** The map is built at the first range of several networks, from the digests that the search for duplicates keeps anyway.

**Test.** `TestStreamWithoutARangeKeepsNoIndexOfNetworks`.
