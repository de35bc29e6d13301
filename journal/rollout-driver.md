# Driving a rollout from the command line

## Problem

A script that moved a canary by itself left the broken version in place when it died. `apply --stages` must finish only a version
that has really been tested, and must leave nothing behind however it ends.

## Decisions

The options were compared by their failure cases, not measured. The tests of `internal/cli/stages` run those cases in virtual time.

| Question | Options | Chosen, and why |
|---|---|---|
| Surviving the command's death | A deadline of the stages' total time; or a short one that is renewed | 90 s, renewed every 5 s. The first leaves an unchecked version for hours. A renewal also reveals someone else's abort. |
| Knowing that a canary is connected | Its state in the fleet status; or a wait for the index of a fresh renewal | The wait. A report counts for several seconds, so a canary that was cut off just before the stage's end would pass. No old report has a new index. |
| Naming the sites of a wait | Their names; or the selector, as the parameter `only` | The selector. A named site must pass even in maintenance, and names go stale when a label changes. |
| `--min-percent` | Of all sites so far; of the stage's own; both | Both. With the first alone, 300 earlier sites outvote a stage of one. With the second, nobody watches the canary in later stages. |
| An override of a changed key | Fail the stage; ignore it; fail only if every site of the stage has one | The last. The first makes one permanent override block every rollout of that key. The second ships a value that no site has tried. |
| Labels in `epilog dev` | A built-in canary; or one `site label` command in the walk-through | The command, since a real fleet needs that step too. |

## A wrong guess

The finish was first sent once, because its response has the applied version. With 1M changed keys the node's wait ended first, and the command
returned while the next `apply` would still have been refused. The command now repeats the finish until the version exists.

## Figures

One run each, with one voter and two replicas on three shared cores, 1M changed keys and `--wait`: a plain `apply` took 11.7 s and
`apply --only` 12.7 s. `rollout promote` and `rollout abort` each took 0.08 s, including the start of the process.
