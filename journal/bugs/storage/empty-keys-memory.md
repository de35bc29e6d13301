# Reads of many empty keys exhausted a replica's memory

Found by an independent tester (a model).

48 concurrent reads of 1.4 million empty keys each ended a replica, without a token under `anonymous-read`.

**Cause.** A body reserved its size in bytes, and its elements were counted after decoding. Three bytes became a slice of 24, several times as the array grew.

**Fix.** A pass over the tokens counts elements and members first, refuses more than the limit, and reserves for the rest. A transaction streams its conditions and freezes like its operations.
The same mistake was in unknown or mistyped members of an operation: skipping an object keeps all its names, to find repetitions. Those now fail at their first token.

**Test.** `TestBodyOfTinyElementsIsRefusedBeforeItIsDecoded` bounds the allocation. The original case then peaked at 226 MiB.

**Cost.** One more pass over each JSON body but a transaction's. A member beside `ops` may have 1 MiB of JSON instead of 8.
