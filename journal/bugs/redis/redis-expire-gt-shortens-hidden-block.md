# `EXPIRE GT` shortened a temporary value that an entry hid

Found by an independent tester (a model).

**How it showed.** A feed's entry of 3 s hid a block of an hour. After `EXPIRE K 5 GT`, the key was gone in 5 s.

**Cause.** `GT` compared only with the visible deadline, and its put replaced the hidden temporary value.

**Fix.** It compares with the later of both. A node that cannot tell which is later writes the longest lifetime, as it did for the visible value.

**Cost.** One more lookup for each `EXPIRE GT`.

**Test.** `TestExpireIfLaterNeverShortensAHiddenValue`.
