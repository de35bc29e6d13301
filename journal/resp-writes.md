# Redis writes in a pipeline

Each write waited for its own commit, so one connection wrote about 340 keys a second however deep its pipeline was.

| Option | Result |
|---|---|
| Send the commands concurrently | They can overtake each other on the way to the leader. |
| Let the leader evaluate Redis commands | The most direct, but results would need a count for each command, also in stored request records. |
| Plan consecutive commands as one transaction at the node (chosen) | No change to the leader or to any format |

`valkey-cli --pipe` with `SET ... EX` on one connection to a replica, 3 voters, in alternating runs on a loaded machine:

| Build | Writes/s |
|---|---|
| First release, 2,000 writes | 338, 304, 361 |
| Shared commits, 50,000 writes | 88,976, 67,389, 69,759 |

## Exact replies

- Conditions on everything that a reply depends on would make `DEL` of several busy keys fail, which it never did. So counts of
  unconditional commands are read afterwards, from the state before the commit.
- Only `SADD`, `NX`, `XX`, `EXPIRE` and `PERSIST` decide from the local state, and each adds the weakest condition that confirms
  it. A plain `EXPIRE` requires only the same value, so clients that renew one block do not conflict.
- A single `SETNX` reads nothing: a failed condition is its answer.
- Commands of a pipeline are independent, so a refused transaction is halved until only the command at fault fails.
- Ending a batch at a repeated key would cost a commit for each `SET`, `EXPIRE` pair. Keeping every operation would show
  watchers a value that no guard has checked. So a commit has the last write of each key.
- The input buffer stayed at 4 KiB, about 100 commands. It now grows to 64 KiB once a read fills it.
- Admission had never refused one connection, because it was so slow. A pipeline now waits up to 2 s for admission.

`TestWritesAnswerLikeValkey` sends 800 seeded pipelines to Valkey 9.1 and to a replica, and compares every reply, errors included.
One difference is deliberate. A set is not a key here, so `EXPIRE` on its name would answer 0 and leave every block permanent.
It is an error instead.
