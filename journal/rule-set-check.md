# The cost of a rule set check

This replaces the cost figures of [key-types.md](key-types.md). All runs are on loopback, with one voter and one replica, on a shared 32-core
machine at a load average of 30 to 100.

## Memory

A check was charged the size of its body, but an operation of 26 bytes takes about 300 in memory, and a `complete` check makes one for each stored key.
The known figure of 0.75 GB came from the largest body, which was the mildest case. The table gives the replica's peak resident memory, in MiB.

| Concurrent requests of a read token | Idle | Before | After |
|---|---|---|---|
| 3 of 273 MiB | 40 | 862 | 40, refused in 0.3 s |
| 3 of 1,000,000 empty values | 40 | 1,922 | 543 |
| 12 of 14 MiB | 40 | 2,107 | 338 |
| 12 of 53 bytes, `complete`, on 1,000,000 stored keys | 490 | 2,460 | 533; five get `overloaded` |

A check now reserves the worst case of its body before it reads it, so decoders never wait for each other to grow. It then resizes to its real size.
That alone gave 660 in the second row. Allocating the operation lists once gave 543: the 384 of the budget, and the collector's allowance of 128.

### Writes

Writes had the same fault, and now use the same charge. Reserving the worst case of every body would have put a write of 5 KiB into the cell of 32 requests, and one of 1.3 MiB
behind an import. So a reservation takes the worst case only as far as its cell allows, and moves to the next cell when the decoded operations need it.
A review then found that four slow uploads of 1.2 MB filled the middle cell. Now only the last cell gets the worst case, and the others half more than the present need. The table is from before that change. One run each, in MiB:

| Concurrent requests | Receiving node before | After | Leader before | After |
|---|---|---|---|---|
| HTTP, 12 of 1,000,000 deletes | 1,832 | 261; ten get `overloaded` | 6,998 | 443 |
| HTTP, 32 of 60,000 | 288 | 268 | 729 | 406 |
| HTTP, 500 of 2,000 | 229; 459 get `overloaded` | 128; none does | 51 | 70 |
| Redis, 40 of 199,000 members | 1,582 | 860, with the arguments in the cells of reads | 651 | 400 |
| Redis, 500 of 1,000 | 292; 388 get `overloaded` | 195; none does | 57 | 58 |
| etcd, 24 of 300,000 puts, sent to the leader | | | 930 | 770 |

etcd was already charged for its decoded messages, so its difference may be noise.

## Time

| Option | Outcome |
|---|---|
| Make the node faster | It must still decode a million operations, which alone takes about as long as the whole old command |
| Decide in the command | It needs a second implementation of the percentages, and the keys under a wider guard |
| **Let the command leave out what no rule can refuse** | Adopted. It runs the leader's rules for single puts, and bounds each percentage by the permanent keys that it has read. The node still gives every refusal |

A rule that refuses some changes also refuses more of them, so a long list is sent in growing parts. Without that, the last row below stayed at 4.5 to 6.0 s.

That left 0.4 s that was not the check at all: ca4a3d0 sorted while it parsed, and the simpler sort since then starts afterwards. Medians of nine runs:

| Change | s |
|---|---|
| A pivot from 31 samples | 1.53 to 1.49; dropped |
| Eight bytes of the key beside each pointer | 1.66 to 1.48 |
| `GOGC=300` | 1.48 to 1.43; dropped |
| No collection until the heap has grown by 192 MiB | 1.96 to 1.47, at a higher load. The peak memory rose from 304 to 327 MiB |

Three alternating runs of `diff --summary` with 1,000,000 addresses, in seconds. ca4a3d0 checks no guard, and exits with 0 in every row.

| Case | ca4a3d0 | Before | After |
|---|---|---|---|
| All added, accepted | 1.21, 1.35, 1.27 | 5.34, 4.13, 5.25 | 1.66, 1.54, 1.27 |
| The same, with every line printed | 1.90, 2.05, 2.08 | 6.05, 8.50, 5.60 | 3.57, 2.59, 2.21 |
| All added, one too wide | 1.24, 1.25, 1.64 | 3.81, 4.35, 4.03 | 1.68, 1.78, 1.59 |
| 1,000 deleted | 1.26, 1.24, 2.08 | 1.90, 2.28, 2.77 | 1.72, 1.44, 2.12 |
| Added to 1,000, over the percentage | 2.16, 2.25, 1.81 | 5.82, 5.57, 5.10 | 2.57, 2.06, 2.38 |

A separate series of nine gave medians of 1.54 for ca4a3d0 and 1.47 for the first row. So the command is between equal and a quarter slower.

The price is that a command does not know a guard rule that is newer than itself. It must also know what a complete transaction writes
beside the changes. The first version missed a freeze on an empty prefix that the leader's one range delete covers, and unchanged keys with a deadline, which are put again.

## Counts in a refusal

A percentage guard's refusal gave the number of keys under the guard's prefix to a token for a narrower one. It now does so only if the token may read them all.
The other refusals of the leader, the service and the protocols name only the caller's own keys, or a policy that it may list. Whether a change is refused still
depends on that number, so repeated checks can estimate it.
