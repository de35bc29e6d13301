# The time before a publication's first fragment

## Problem

[A large publication](large-publications.md) missed every target, and for a million addresses more of its time passed before the staging than in it. The command, the upload and the
evaluation ran one after the other, mostly on one core each. A build with a timestamp at each step gave these times, in ms from the start of the command. It is one run of commit
188dd0f6 under `epilog-bench publish`, on eight cores of a busy machine.

| Replaced | Input loaded | Request built | Uploaded | Indexed | Resolved | Undo records built | Staged | `--wait` ends |
|---|---|---|---|---|---|---|---|---|
| 7 MB | 129 | 175 | 188 | 194 | 201 | 216 | 504 | 800 |
| 100 MB | 587 | 772 | 1,040 | 1,130 | 1,314 | 1,651 | 6,275 | 6,605 |
| A million addresses | 1,099 | 1,649 | 2,020 | 2,494 | 3,901 | 4,832 | 8,306 | 8,633 |
| Their rollback | | | | | 6,114 | 7,485 | 11,021 | 11,368 |

The roofline of this part is a linearizable read, 85 ms, and two passes over the data at about 1 GB/s or 100 ns a key: 0.1 s for 7 MB, and 0.3 s for the others.
The profiles were flat. A million operations take 104 MB, each pass over them 20 to 30 ms, and there were over twenty passes. Fresh memory costs as much again in page faults.

## Changes

The machine was too noisy for the wall time of one change, so most rows give the CPU time of the functions that it touches, from one profile before and one after.

| Change | Where | Before | After |
|---|---|---|---|
| Stage the operations while their undo records are built | Leader: from the resolution to the first fragment | 0.3 to 1.4 s | 0 |
| A scan opens no layer that is empty at its index, and none below a deletion of its whole range | Every node: resolving a million undo references, for a rollback or a checkpoint | 3.1 s | 1.2 s |
| Read a long scan ahead on a second core | Leader: the share of a rollback's reading that left its main goroutine | 0 | 2.2 of 4.5 s |
| Decode operations in place, and reserve a long list once. Three alternating runs of `BenchmarkReadOps` | Every node: a fragment of 4,000; the leader: a forwarded million | 0.49 to 0.51; 520 to 790 ms | 0.16 to 0.18; 73 to 83 ms |
| List no changes for an input that is sent whole | Command: comparing | 0.68 s | 0.24 s |
| Skip the word splitting for a plain line, and build the sort keys once | Command: reading a list | 1.06 s | 0.64 s |
| Request the stored keys together with the key types | Command: round trips to a majority before the upload | 2 | 1 |

Sorted operations are now indexed in one pass, and the digest is computed beside that. Those two were not measured apart.

Staging before the undo records exist gives up one property: a request that only its undo records make too large is staged in part, and then aborted. Conditions and guards still decide first.

## Results

Three alternating runs of 188dd0f6 and d0a6ca33 on a dedicated 32-core machine, with the timestamps compiled in. To fit the time, the first three cases ran on 14 cores, while the addresses ran on the other 18.
The newer commit also [sends large transactions ahead of the log](../docs/design/prefetch.md), which decides its staging. So the gain of this page is the column before the first fragment.

| Replaced | Total before, s | Total after | Before the first fragment: before; after | From there to the last fragment: before; after | One-key p99 over the steady one: before; after |
|---|---|---|---|---|---|
| 7 MB | 1.00, 0.86, 0.85 | 0.78, 0.94, 0.81 | 0.24; 0.18 | 0.28; 0.29 | 1.22; 1.22 |
| The same, random | 2.20, 2.11, 2.16 | 1.61, 1.64, 1.67 | | | 1.87; 1.71 |
| 100 MB | 7.65, 6.62, 6.36 | 5.03, 3.83, 3.72 | 1.50; 0.99 | 4.6; 2.5 | 1.33; 1.62 |
| A million addresses | 10.90, 8.11, 8.13 | 5.46, 5.40, 5.43 | 4.79; 2.72 | 3.1; 2.3 | 1.34; 1.60 |
| Their rollback | 14.56, 7.54, 7.47 | 4.74, 4.59, 4.38 | 4.23; 1.99 | 3.0; 2.3 | 1.27; 1.48 |

The last three columns are medians. The commit and `--wait` take another 0.3 s. The three large cases are faster, but **small writes beside them are slower than before.** We did not separate how much of that is
the faster spreading, and how much the leader doing more at once on its four threads. For the addresses, what remains before the first fragment is 0.7 s of loading, 0.3 s of comparing,
0.5 s of uploading, 0.2 s of indexing and 0.9 s of resolving: nine times the roofline.

## Not built

| Option | Why not |
|---|---|
| Upload while parsing | The command must sort its input, and compare it with the stored keys, to know what to send. The upload is 0.2 to 0.3 s of the whole. |
| Stage the request's puts before any evaluation | It would hide the resolution, but sends what a guard then refuses to every site. Any unchanged key, or a prefix delete that turns out to be wrong, restarts the staging. |
| Evaluate key ranges in parallel | The resolver has about twenty accumulators, whose merges would double its rules. |
| A rollback refers to the values that the sites have, and each site copies them when it applies the fragment | Applying would read the base. Followers with a scope, watches and lost transactions could no longer be served from the log. For addresses it also gains nothing: they compress to 6 MB, the cost is the index of each key, and resolving adds 1.2 s to that. |
| The same as a layer that says "this range is as at index N" | Only this makes a rollback take constant time. Every read of a user key would then depend on undo records, and so would watches, overlays and checkpoints. A [rollout](../docs/reference/rollouts.md) that is aborted already withdraws a version in constant time. |

## Permanent writes under the prefix

They wait while the leader evaluates the publication again under its lock. With a put every 0.3 s during the apply of a million addresses, on three cores, the slowest took 2.0, 1.7 and 2.8 s
at 188dd0f6, and 1.0, 1.5 and 1.1 s with these changes, in alternating runs. The last step removed a scan of the whole prefix, to learn whether one key was added or edited.

We considered evaluating without the lock first, so that the first few such writes pass. But a permanent key that commits before the `apply` is deleted by it a moment later, or makes it fail.
A write that waits comes after it, and stays. An incident's block should have a `ttl`, which neither waits nor is deleted.
