# Founding a cluster, and keeping the last copy

## Problem

`epilog init` put a permission to form a cluster into each voter's bundle. Three voters that were rebuilt from their bundles, while the
other nodes were unreachable for 6 s, formed an empty cluster under the same authority. Every intact node then found itself diverged, refused
reads, and advised emptying its data directory. `backup --allow-stale` refused those nodes too. The manual's only protection was a sentence that
advised deleting a file from the bundles.

## Options

| Option | Verdict |
|---|---|
| Found only if every voter and site answers that it is empty | One site that is down blocks a first deployment, and the rule is still a guess |
| A flag or setting of `epilog voter` | It ends up in a unit file, and the fault returns |
| A permission in the deployment directory, used up by a voter that runs in place | Keeps local scripts unchanged, but real hosts need a second mechanism |
| A request to running voters, with the administrator's token | One command for the whole cluster, but a node without state has no tokens, and it needs a new endpoint |
| `epilog member found` on each stopped voter | Chosen. It reuses the witness permission that `restore` writes, and the flags of `member vouch`. |

The permission names the inode and creation time of the Raft directory's identity file, as a vouch already did. That one rule also disarms
every bundle that an earlier release wrote, and a witness that someone creates in a bundle and then distributes. The command refuses a voter whose
witness, Raft log or store shows a cluster. It cannot recognize a host that lost all three, so it must stay out of provisioning scripts.

The cost is one more command on each voter at the first deployment. A script that runs `init` and starts the voters now waits, and the voter's
log and status name the command.

## A diverged node's backup

A backup request without `max_staleness`, `min_index` or `consistency` already accepted a state of any age, so it now accepts a diverged one, and
reports the staleness as unknown. A new parameter would be more explicit, but older nodes refuse unknown parameters, and `restore plan` must read
from them too. The node's own `max-staleness` does not apply there: it would refuse every diverged node sooner or later.

## A removed voter

Removal revoked the certificates issued until then, so `cert renew --all` let the voter back in. `renew` works offline and cannot know of a
removal, and `member remove` needs no deployment directory, so the fix is in the nodes: a voter whose name has a revocation, and is not among the
voters, is refused whatever its certificate. That needs no new record, and covers earlier removals. Refusing every voter that is not listed
would be simpler, but a site that was cut off would then refuse voters that were added meanwhile.

We had overlooked that a restore could use a removed voter's renewed bundle as its only voter; a test did. The sites would now refuse it, so
`restore plan` refuses such a list. The bundle of any current voter serves instead, at any address.

## Reading a surviving disk

`restore plan --later-state DIR` opened the store as a node does. That migrates an old format, removes unlisted files, and empties a store whose
catalog is damaged. `restore --overwrite` did the same to the data that it promises to keep.

A read-only mode would need a branch at every write of recovery and migration, and each new write could miss it. `store.Inspect` instead opens a
temporary copy, with symbolic links in place of the chunks. It costs temporary space for the log, and for all the data of a format 1 store. On a
data directory of the first release, the hashes of all files were the same before and after.

## Timer slack with cgo

`go run` and `go install` enable cgo where a C compiler exists, and `syscall.AllThreadsSyscall` then fails. Those builds lost the
[30% of a small replica's CPU time](replica-wake-ups.md) that the slack saves. Setting `CGO_ENABLED=0` in each documented command fixes only those who copy it,
and writing `/proc/TID/timerslack_ns` needs `CAP_SYS_NICE`. Such a build now sets the slack on one thread and executes itself again. All 10 threads
of a one-core replica then had 2 ms; its CPU time was not measured again. The first version would have lost the parent-death signal, which only the main thread has.

## The way back to the first release

The changelog's steps were run with both binaries, on three voters and two sites, after revoking a token, rotating two, retiring a site, revoking
a certificate and removing a voter. The revoked and the rotated token were refused afterwards, the remaining nodes verified equal, and a second upgrade worked.
The first release cannot revoke certificates in its plan, so they are valid between the start of the voters and the repeated commands.

Leaving removed nodes out of `cert renew --all` was tried with a marker file in the bundle, and reverted. It took 55 lines and a `--dir` flag on two commands, did nothing without
that flag, and was a second record of the membership. After a restore had brought a node back, `cert list` hid its expiry and a rotation skipped it. The cluster already refuses
a removed node whatever its certificate, and renewal must work without a cluster.
