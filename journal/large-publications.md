# Large publications inside the log

## Problem

With [the admission window](admission-window.md), the log travels at about 5 MB/s around the globe, so each logged byte is time. Half of a publication's log was previous values that every site has.
For a million addresses the CPU time was the larger term. And a `put --ttl` into a rule set waited 4 to 5 s whenever it met the end of that rule set's `apply`.

## Method

The profiles are of `epilog dev --voters 3 --replicas 1` on a machine that other work kept busy, so only their CPU seconds count. The input replaces 1,000,000 random addresses by as many others, or 143,000 JSON values of 700 bytes.
Each row names the functions that one change touches, so it is that change's own gain, from one run before and one after. The totals are from `epilog-bench publish`.

## Totals and roofline

`epilog-bench publish` on 32 quiet cores, at commit ade681f6. The small cases are three publications of one run. The addresses are two runs, after one of commit 8c937c4d.
The figures marked † are from [the window's runs](admission-window.md#measurements). That is fewer than three alternating runs, so small differences mean nothing.

| Replaced | Before | After | Target | Roofline of staging and `--wait` | One-key p99 over the steady one; the target is 1.3 |
|---|---|---|---|---|---|
| 7 MB | 1.25 s† | 0.85 s (0.83 to 0.86) | 0.8 s | 0.5 s | 1.40 |
| The same, random | 3.57 s† | 1.91 s (1.86 to 1.97) | 1.5 s | 1.4 s | 1.34 |
| 100 MB | 14.4 s† | 6.3 s | 5 s | 3.9 s | 1.43 |
| A million addresses | 20.8 s | 7.5 and 8.5 s | 6 s | About 3.2 s | 1.46 and 1.52; it was 1.45 |
| Their rollback | 12.1 s | 7.4 and 7.6 s | 4 s | About 3.2 s | 1.25 and 1.32; it was 1.09 |

**Every target is missed.** The rooflines are estimates for the window at the default guaranteed rate. The addresses compress to only 6.3 MB, but the window charges them 26 s of the least site's time, 15 s of it for the
number of keys, and passes about nine such seconds in each second. The rest of their time is the command, the decoding and the evaluation, which run before the staging. Their p99 is in the commit, so at the voters; we suspect the garbage collector, and have not traced it.
A run on a busy machine gave 0.88, 1.88, 6.8, 11.1 and 12.1 s.

## Previous values

| Option | Verdict |
|---|---|
| Copy the items when the block is applied | Rejected without a run. Applying would read the base, so a node with too little memory would stop its live log at each publication. |
| A new kind of operation, "keep this key's value", for each key | Rejected without a run. It still sends every key, which is all that a list of addresses has, and doubles the keys that a site indexes. |
| Keep the old chunks instead of undo records | Rejected without a run. Checkpoints, snapshots, backups and the migration would each need a second kind of state. |
| **A reference to a key range, as the value of the same record** | Kept. The leader builds the same records as before, and logs only the first and last key of each. |

A view can already read any index since its checkpoint. So the store resolves a reference on each read, from the states just before and after its transaction, in the two places where a system record is read.
A checkpoint is one more reader, and stores the result. Nothing else had to learn of references: rollback, history, backups, snapshots, differences and followers read views. The store's model test now
puts a reference into every fourth transaction, so its tests of crashes, repairs, snapshots and branches all cover them.

What it costs:

- Each node scans both states once, in its next checkpoint: 0.66 s for a million replaced addresses.
- A rollback before that checkpoint resolves them too. Its listing of the previous values took 1.8 s instead of 0.6.
- A record spans the unchanged keys between its entries. A feed that changes 100 of a million keys would make each site scan them all, so references need a fifth of the keys to change.
- The leader still holds the real records until it has applied the commit, because later writes may read them. Its memory limit counts them as before.

A rollback still sends the values that it restores. A reference to those would make a user key's value depend on a system record in the base, on the read path of every proxy.

## CPU time

| Change, for a million addresses | Where | Before | After |
|---|---|---|---|
| Build each operation once, in its final list. The lists grew by half, the million deletes were built and then replaced by one, and the result was copied twice | Leader: resolution of an apply | 1.82 s | 1.07 s |
| The same, with an arena for the copied values, and without listing the changes that no guard would judge | Leader: resolution of a rollback, apart from listing the previous values | 3.0 s | 1.1 s |
| Diff a deleted range by a merge. It searched the puts for each stored key, and looked up each put | Leader: undo records of an apply; of a rollback | 1.31; 2.20 s | 0.58; 0.69 s |
| Insert ascending keys by one search and a merge | Every node: sorting | 0.83 s | 0.15 s |
| Reuse the buffer of a fragment's operations, and no undo records to decode | Leader: checking its blocks | 1.11 s | 0.49 s |
| Classify a list on all cores, and parse each address once instead of three times | Command: reading | 1.62 s | 0.88 s |
| Point into the stored pages instead of copying each item | Command: comparing | 0.93 s | 0.44 s |
| A binary request body | Leader: decoding | 0.89 s | 0.86 s |

The binary body gained nothing for addresses: 0.62 s of what remains is in the loop that fills the list of operations, probably as page faults. It is for large values, whose JSON cost the command 0.64 s and the leader 1.1 s for 100 MB.

| Whole process | Command | Leader | Replica |
|---|---|---|---|
| Apply of a million addresses | 6.5 to 3.7 s | 19.3 to 13.3 s | 4.0 to 2.3 s |
| Its rollback | | 18.1 to 9.0 s | 3.5 to 2.1 s |
| Apply of 100 MB | 3.3 to 2.3 s | 8.4 to 6.5 s | 2.6 to 1.4 s |

Two expectations were wrong. `convertKey` was 13% of the command's main thread for a plain list, not 37%. And the evaluation seemed to need more cores, but it lost 45% without them.
It is still one thread: a parallel one needs a read budget and a fault handler for each thread, and gains nothing on a small voter. The command does not overlap its upload with its parsing, because it must sort the
input and compare it with the stored keys to know what to send.

Tried without gain: zstd's default level saves 1% of the JSON and 3% of the addresses for half as much CPU time again, and its next level 7% and 9% for 3.4 and 4.2 times as much. Huge pages made filling a list of a million operations slower: 0.22 to 0.26 s instead of 0.06 to 0.12.

## The emergency write

A put to another prefix never waited over 0.2 s. A put under the rule set's prefix outdated the evaluation, and the next evaluation ran under the lock. The *next* put waited for all of that.
A rollback is a small request, so even its first evaluation had the lock.

| Option | Verdict |
|---|---|
| A faster evaluation | Done above, but 2 s is still too long |
| Cache the evaluation by key range, and repeat only the changed ranges | Not built. Joining, comparing and indexing the operations would still take about 0.8 s. |
| Let each write cancel the evaluation | Not built. A blocklist with a few changes a second would never be applied. |
| **Amend the decision after writes that cannot change its operations** | Kept |

A publication leaves a temporary key alone unless its input has that key. Such a write then changes only the count of kept keys and the version's number, which the loop corrects just before the commit.

| With a `put --ttl` to the prefix every 0.3 s; one run each | Slowest put before | After |
|---|---|---|
| Apply of a million other addresses | 3.9 s | 0.11 s |
| Its rollback | Over the put's timeout of 5 s, twice | 0.10 s |
| Apply of a million changed values | 2.0 s | 0.17 s |

The first version refused to amend after any patch of the staged operations. One edit moves the ends of a few undo records, so after a single real conflict the temporary keys waited again. A test found that.
A differential test repeats each race one request at a time, and compares results, versions and values; it passed 150 seeds. Four of six mutations survived its 8 seeds, so each got a case of its own.

Permanent writes still wait for an evaluation, and so does a write of a staged key after it has restarted the commit of a finished rollout three times. Amending those needs the guards' counts and the undo records to be corrected too.

## What is left

- A stored temporary key rules out the prefix delete, so a list that is replaced whole then takes two million operations instead of one.
- A `kv.Op` has 104 bytes, and the request and the decision each hold a list of them. Garbage collection is the largest CPU term at the leader: 2.4 s, down from 4.8.
- Parsing, evaluation and staging run one after the other. Bodies would overlap them.

## Three alternating runs

`epilog-bench publish` of dfaf44ac on 32 cores with almost no steal, in the order of the rows, with `--bin-dir` for the release. All six passed, and no write was refused. Each cell has the time in seconds,
which for 7 MB is the median of three publications, and the one-key p99 in ms. The steady p99 was 157 or 158 ms. Empty cells were not run.

| Commit | 7 MB | The same, random | 100 MB | Addresses | Their rollback |
|---|---|---|---|---|---|
| 2d8a7d4 | 3.68; 173 | 11.89; 237 | | | |
| dfaf44ac | 0.86; 158 | 1.93; 252 | 7.42; 188 | 10.16; 476 | 9.22; 444 |
| 2d8a7d4 | 3.63; 205 | | | | |
| dfaf44ac | 0.93; 216 | 1.96; 253 | 6.30; 230 | 8.04; 210 | 8.49; 195 |
| 2d8a7d4 | 3.61; 198 | | | | |
| dfaf44ac | 0.86; 214 | 2.04; 555 | 6.40; 232 | 7.46; 197 | 8.34; 193 |

7 MB is 4.2 times as fast as in the release, and random values 6 times. Every target for the time is still missed, and the rollback is about 1 s slower than in the two runs of ade681f6.
The p99 beside random values is higher than in the release's one run, but lasts a sixth as long. The 555 ms arose after the commit, whose p99 was 91 ms. The 476 and 444 ms arose in the commit. None was traced.
