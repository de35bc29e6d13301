# Voters with unequal memory

**Problem.** A voter can skip no transaction, and its store keeps every changed key in memory until the next checkpoint. The leader admitted by its own limit, and so [killed a smaller voter](bugs/admission/transaction-kills-smaller-voter.md).

| Option | Result |
|---|---|
| The small voter stops and takes a snapshot, as a replica does | It would drop out of the majority for each large transaction, and a majority of small voters would stop all writes. Not built. |
| Evaluate everything with the smallest limit | It refuses far more than is needed: a voter that only applies holds about 130 bytes for a key, and moves values to files. Not built. |
| **Bound the keys by the smallest limit, and only a rollout's start in full** | Chosen. |

A rollout is the exception because any later leader must complete it, and has no client to refuse. The leader also marks checkpoints as early as the smallest voter would, since many small transactions fill its memory too.

The limits are polled, not logged: a limit changes with a restart or a resize, and a record would be a new format. Every voter polls, so a new leader knows them. A silent voter keeps its last limit, because it must apply the same log when it returns.

**Not covered.** A voter of 40c47cac reports no limit. Nor is one known to a leader that has joined since that voter went silent. [Consecutive transactions](bugs/admission/consecutive-imports-kill-smaller-voter.md) make a voter that lags wait for its checkpoint. A limit that is lowered during a rollout can still be too small for its completion.
