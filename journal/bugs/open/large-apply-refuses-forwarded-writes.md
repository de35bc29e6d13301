# A large apply makes the leader refuse other forwarded writes

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, at any size of the leader (here 16,000 MiB).
- Steps: one site has 10 Mbit/s, so an `apply` of 900,000 keys through a1 is staged for over a minute. Meanwhile an `apply` of another prefix goes through a2: 200,000 keys with another team's token, or (`--same-token`) 40,000 keys with the same token.
- Expected: it commits meanwhile. At 40c47cac it takes 20 s and 5 s, with the first still running.
- Got: it commits only after the first, in both forms (82 s instead of 5 s). A plain `POST /v1/txn` of 60,000 short keys with the same token gets 504 `outcome_unknown` after 9 s each time, although the leader never admitted it; 40c47cac commits each in 2 s (seen with `--max-keys-per-second 50000` in place of the slow site). At the guaranteed rate the first apply lasts 5 minutes.
- Promise: and large-operations.md ("Writes to other prefixes never wait for a large `apply` or `rollback`") and api.md ("one token cannot keep out the others").
- Cause: service/forwarded.go reserves each forwarded write in the leader's `Budget.Writes`, and holds that until the commit. The last tier is a constant 384 MiB for a token and 480 MiB in all, and was sized for one node's clients. A write is in it from 16 MiB, which is 50,000 operations at 320 bytes each. One apply of a million keys takes all of its token's part, and leaves 96 MiB to the whole fleet. Before, each node had such a pool, and the leader's queue took 384 MiB of encoded requests.
- By reading only: the middle tier gives a token 32 forwarded batches in the whole fleet; and under pressure the ceiling falls to a 16th of the limit, so while a large apply is held no forwarded write over 256 KiB (800 operations) of any token gets in. The tester could not keep a leader under pressure long enough to show that.
- `--control` (no first apply) passes.
- Untried fix: give forwarded writes a pool that scales with the leader's limit (the 32% ceiling), not the constant tiers. Shrink the reservation to the retained size once the request is decoded. Answer `overloaded` before the caller's deadline, so that the outcome is known.

**Test.** The reproducer `large-apply-refuses-forwarded-writes`, which is expected to fail.
