# Keys expired ever later while writes were limited

**Found by** a model's review of the documented limits. In virtual time, with puts at the limit of keys, a key was 2.9 s past its expiry after 6 s, and the delay kept growing.

**Cause.** Expiry shared a reserve with staging, of a third of the limit, and writes took the rest. So puts with a `ttl` were admitted twice as fast as they were deleted.
Expiry also waited whenever 4 MiB of writes were uncommitted, and deleted at most 1,000 keys in each block interval.

**Fix.** Expiry has its own reserve, of two thirds of each limit and at least the floor. What it uses is taken from the writes above the floor. If keys are still due, the next block follows at once.
Half of each limit was tried first. It only matched the puts, so the delay from their first burst stayed at 1.1 s.

**Cost.** At the limit, writers of expiring keys get about half of it instead of two thirds.

**What cannot be fixed.** Each expiry is a committed delete, so very many keys with one expiry time go at the rate that the sites can apply.

**Test.** `TestExpiryKeepsUpWithLimitedWrites` failed at 9de40e7.
