# Revocations across a restore

## Problem

Revoke a token, retire a site, restore yesterday's backup: both were valid again, and the manual's last step asked the
operator to remember them. A backup cannot hold what happened after it, so the knowledge must come from something that
survives the disaster.

## Options

| Source | Verdict |
|---|---|
| A ledger in the deployment directory | Revocations through the HTTP API, or from another machine, bypass it. An incomplete list that looks complete is worse than none. |
| A file beside each voter's witness | It is lost with the voters, which is the case to cover |
| Replicas report their revocations to the new history | Automatic, but revoked tokens work until the report arrives, and one compromised site could revoke everybody |
| Each voter commits what its replaced disk knew | The same window, and nothing after a lost disk |
| The plan reads a later state: a running node, a stopped node's disk or a newer backup | Chosen. Every site holds the records, the result is part of the plan's hash, and the first state is already right. |

## Without a later state

Keeping the backup's credentials with a warning is the old fault. Refusing outright blocks recovery. The plan therefore revokes
every certificate with one record, empties the roster and keeps only named tokens. That costs little where it applies: if no
node survives, every host gets a new bundle anyway. One record for all names also covers nodes that were enrolled and retired
after the backup, whose names nobody knows. It asks first, because the usual cause is a forgotten `--endpoints`.

`--trust-backup` exists for the opposite incident, in which an intruder revoked everything.

## Details

- Tokens are the intersection of both states. Taking the later state's tokens would keep one that an intruder created.
- A running node is read through the backup stream. That is slower than a new endpoint, but it needs no new API and works with
  sites of the first release, which was checked with its binary.
- `restore --overwrite` compares the plan with the voter's own disk. That catches a revocation between planning and stopping, and
  a later state that was itself outdated.

## Not covered

If the only surviving state was cut off before a revocation, nothing can know of it. The plan prints that state's time.
