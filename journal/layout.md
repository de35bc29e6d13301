# A tree that follows the data

## Problem

`internal/` had 44 siblings, with `consensus` beside `textfile`. About 200 `if` and `switch` headers hid an assignment, and 1,200 lines
were over 120 columns. The store, the overlay and catch-up were about to be rewritten, and would have copied all of it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the backup format lives | `model/backup` | Under `cli`: the service and the Go client use it too, so imports would point upward |
| Where `fsutil` and `syncutil` live | `base` | Under `model`: they know nothing of Epilog's formats |
| Where the two kinds of docs live | The manual in `docs/`, design pages in `docs/design/` | Moving the manual, which would break users' links |
| Hidden assignments | A syntax-tree rewrite moved 210 of them before their statement. `if value, err = f(); err != nil` stays | Editing by hand, while other changes were in flight |
| Long lines | A small formatter that hoists an `if` initializer or fills lines greedily, then a lint rule | golines: it put every argument on its own line, also inside `if` headers, and added 7,000 lines where the other added 2,700 |

The three steps are deterministic programs. A change that was in flight crossed the move by running them on its own tree, which left no conflict.

**What went wrong.** Wrapping moved a `//nolint` comment away from its call, and hoisting turned one `switch` into a form that staticcheck rejects.
Lint found both.

## Cost

The local profile: 5 voters and 60 replicas on one otherwise idle 32-core machine, data in memory, `--scenario fault-free:25s`, alternately.
The new commit is e495a6c, which also has the fixes to voter recovery, the leader and watches. All six runs passed.

| | b42310f | e495a6c |
|---|---|---|
| Publish-to-fleet p50, ms | 159, 158, 159 | 158, 158, 158 |
| p99, ms | 181, 171, 195 | 173, 170, 172 |
| p99 of the worst 10 s, ms | 201, 184, 206 | 191, 172, 177 |
| Median cores of a replica without reads | 0.100, 0.082, 0.083 | 0.088, 0.089, 0.088 |

The new medians lie inside the old ranges, so this shows no loss and claims no gain. With data in memory, the witness's extra sync costs nothing here.
