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

## What use with real proxies showed

Each of these gave a wrong answer on a running cluster. All had one cause: a fact was read once, although labels and overrides change during a rollout.

| Seen | Options | Chosen, and why |
|---|---|---|
| The canary's label moved during a stage. The check went on testing the old site, which had the previous version again, and a broken version was finished. | Fail at any change of the stage's sites; restart the stage; follow the sites, and require one that has had the change throughout | The last. The first makes adding a site abort every rollout of its region, and the second need never end. |
| A canary was cut off and lost its label. The abort said that its sites had withdrawn the rollout. | Wait for all sites; store each site's earlier labels; add the sites whose roster entry has changed since the start | The last. Among 900 sites one is always down, so the first would warn at every abort. |
| `--wait` of a promotion or a finish passed although an override hid the change | Search at each read of the status; put it in the response; store it in the record | The record, as IDs of overrides. The entries are gone after the finish, so only the record can answer a repeated one. |
| A restore showed a withdrawn rollout to its canaries again | An abort by the new leader; an abort in the first state | The first state, because sites load that whole and serve it before the leader's first commit |

The search for overrides first ran at each 5 s confirmation of a stage. With 490,000 staged keys beside an override of 200,000 others, it took 0.3 to 0.6 s on three busy cores,
and a put of a staged key waited up to 0.4 s for it. A confirmation now searches only if an override or a site has changed since the stage began, and the slowest of 1,058 such puts took 21 ms (one run each).

Stages that fall short of a guard used to reach the canaries before their next step was refused. The command now sends its plan with the start, and the leader runs the guard's own check on each planned step.
A check in the command would have been a second copy of that rule.

## Figures

One run each, with one voter and two replicas on three shared cores, 1M changed keys and `--wait`: a plain `apply` took 11.7 s and
`apply --only` 12.7 s. `rollout promote` and `rollout abort` each took 0.08 s, including the start of the process.
