# A proxy kept its old rules after `render --once`

**Found by** an independent tester (a model).

**How it showed.** The examples start with `render --once` and then `render --reload`. When that sequence ran beside a running proxy after a change, the second
found the file current and never reloaded. `--wait` passed.

**Cause.** The marker of a pending reload was written only by a run that had a reload command.

**Fix.** Every rename writes the marker. It has random content, and a reload removes it only if that is unchanged, so a rename by another process during the
reload is not forgotten either.

**A second case.** Another tester (a model) let `render --once` overtake a running `render` during its `--check`. The running one found the file newer and confirmed its index,
but reloaded only at its retry 5 s later. It now runs the pending reload first.

**A third case.** That tester also gave two proxies one file, each with its own `render --reload`. The first reload removed the marker, so the second never ran. A process now also reloads
when the file is not the one that it last saw. It knew nothing of that at its start, so one that had been down for a change never reloaded.

**A fourth case.** A new tester (a model) killed the second `render`, or let its HAProxy reject the reload, and `--wait` passed: both processes had one registration, which the healthy one kept overwriting.
The marker is now a list of the proxies that have loaded the current version, and the file ID names the proxy too. A proxy is known by its reload command, with variables expanded.
A first version also hashed the working directory and the PID namespace. That tester then started a container before its predecessor stopped, which left a `silent` registration for good. A node cannot tell that from
two proxies with one command, of which one has died. So those two now count only in the list, where a mistake costs one reload.

**Cost.** One more reload when a service starts that way, or with a new command, and two more syncs for each rename.

**Tests.** `TestInstallChecksRenamesAndReloads`, `TestInstallReloadsANewerFile`, `TestEachRendererOfASharedFileReloads` and `TestEachRendererOfASharedFileMustConfirm`.
