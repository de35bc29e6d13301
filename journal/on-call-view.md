# What the on-call sees when something is wrong

## Problem

The fleet view was right while everything worked. Tried during failures, it misled:

- A node that was cut off showed a green "Live" and an outage of everyone else. A hung one stayed "Live" for 17 s.
- Without a majority nothing mentioned writes, and `status` named the leader that the log last recorded.
- One dead site failed every `--wait`, `verify` and `cert check`, and added 2 s to every other site's staleness.
- A site behind NAT replicated, but was unreachable from most nodes.
- `apply --wait` succeeded while a site's `render` rejected the rule set.

## Am I cut off, or is everyone else down?

| Option | Verdict |
|---|---|
| Staleness above a limit | Cannot tell a cut-off node from a lost majority |
| Every poll has failed | Takes the polls' 2 s on top of the page's pause |
| The existing log warning | Needs 5 s, on purpose |
| No authenticated packet for 1.2 s, and the state is as old | Chosen. It needs no request. The second condition spares a sole voter whose sites are down. |

Such a node gives the others the state `unknown`. The page treats a status request that is pending for 1.5 s as silence.

## Do writes work?

They do if a majority of voting members answers and one of them leads with a recent confirmation, or if the asked node's own
state was confirmed in the last 1.5 s. The second rule covers a site that follows the log but cannot call the voters. Its limit is below
the poll timeout, so it has lapsed when the polls of lost voters fail. A probing write would be exact, but each open tab would
then write.

The first version took 4.3 s to show a lost majority. Reports are shared for 0.5 s, so one request found one silent voter and
trusted the cached reports of two others, and the next request spent another 2 s on those. Now the voters are polled again
while a request waits, so their timeouts overlap.

Time from the fault to the text in Chromium, with 5 voters and 3 replicas on a shared, loaded host; three runs
(`go -C test/compat test -v -run TestDashboard/failures`):

| Fault | Seconds |
|---|---|
| The page's node is cut off | 1.2 to 1.4 |
| It hangs | 1.6 to 1.7 |
| Three voters are paused | 2.3 |
| Another site is cut off | 1.8 to 2.1 |

`status` took 2.1 s at every node of a fleet in namespaces with one site dead and one cut off, and 0.4 s when repeated.

Sharing reports had a second cost, which the runbook test showed by needing a sleep: `status --stale` right after a restart
could pass on the stopped process's report. Now only the dashboard asks for reuse.

## Sites behind NAT

Only the first was built; the other figures are arithmetic.

| Option | Verdict |
|---|---|
| Each site polls two voters, chosen by a hash of its name, every 8 to 10 s. They relay calls over that session. | Chosen: 40 calls/s for each voter at 900 sites, and a restart of one voter hides nobody |
| Every site polls every voter | 100 calls/s for each voter, for no gain |
| Relay through the site's parents | Only its report names them |
| Only sites that detect NAT keep contact | Misses a firewall that drops inbound packets |

A poll asks the relays after 0.8 s without a direct answer, inside the same 2 s timeout, and at once if they gave the last answer.
A digest is not hedged like that, because the site would hash its state twice.

## Render failures

`render` is another process with a read-only token. It reports to its first endpoint each second, and the node keeps that in memory.

| Option | Verdict |
|---|---|
| Write the outcome as a key | 900 commits for each rule set, a write token at each site, and nothing from a site that is cut off |
| A file that the node reads | Needs a shared directory, which containers lack |
| Report only failures | `--wait` could not tell "not yet rendered" from "rendered" |

The report names the failed step and not the error, because errors quote values and a status is open on loopback. For up to a
second after a node starts it knows no renderer, so a `--wait` in that second checks only the data.

## Selectors

A site that `--site` names is checked even in maintenance, and an empty selection is an error: a check that looks at nothing must
not pass. `--min-percent` excuses a site that could not be compared, never one that differs. `apply --site` without `--wait` is refused,
since it reads as "apply only there".

## The chart of a commit's spread

It timed the polls from the moment that the page's own node applied an index, so a commit that took 25 s read "within 7 ms". A true
curve needs comparable clocks at the sites. The chart is gone, and each change shows how many nodes have reported its index.

## The report's format

Reports were the API's JSON, compressed with a dictionary of its field names, so renaming a field would have broken polls between
releases. One function now lists the fields for both directions, and a test fails if a field of the status is missing there.

The size is the same. In one run of `go test -run '^$' -bench 'Scale/^1000$' -benchtime 1x ./internal/service/fleet`, a `status` of
1,000 sites took 0.50 s and received 1.8 MB, as with compression. With a third of them down, the first took 2.6 s against 2.45 s.
