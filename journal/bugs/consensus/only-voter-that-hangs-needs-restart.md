# A single voter whose write path hung needed a restart by hand

**Found by** a review of the documented limits (a model). No trigger is known.

**Cause.** The answer to a hung sequencer was a transfer of the leadership, which needs another voter.

**Fix.** After 60 samples of a second, the only voter ends with the stacks of all goroutines, and its supervisor starts it again. It stays while its disk stalls, because a restart would then end its reads too.

**Test.** `TestOnlyVoterExitsIfItsSequencerHangs`.
