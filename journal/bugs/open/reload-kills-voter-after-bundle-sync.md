# A reload can end a healthy node

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: crash at an ordinary operation. Promise: nodes.md: "If the new binary or configuration does not work, the old program serves on"; upgrade.md: "A reload cannot change ... `witness`" gives an alarm.
- Steps (any one, on a running node; then `--check`, which passes, and SIGHUP):
  1. Voter with its witness in the bundle (the default without the package): delete `witness.current.lock`. A sync of the bundle that excludes the witness does that; voters.md names only the witness as to be excluded, and the running voter does not mind.
  2. `--witness-directory`: the same voter; `mkdir DATA_DIR-witness`. The package's postinst does that, so it is the documented "apt install; reload" on a host that did not use the package before.
  3. `--genesis`: any replica or voter; `genesis.json` is missing from the bundle.
  4. Not in the script, seen 2 of 2: a cut-off site whose data directory has become unwritable (`chattr -R +i`). No block arrives, so `Disk.Error` stays empty even after 15 s, and both programs exit with "open store ...: unlinkat". A full disk is handled.
- Expected: the process serves on, with or without the alarm. Got: exit 1, "lock witness ...: the path has changed since the start, which needs a restart instead of a handover" (3: "open genesis.json"). All connections drop. A fleet-wide sync and reload ends every voter; a cut-off site that is restarted refuses reads. In case 2 the restarted voter has no witness and must rejoin.
- Repeated: 3 of 3 for case 1, 2 of 2 for cases 2 and 3; the control passes.
- Cause: `handover.State.Settings` holds the unresolved settings (cli/serve.go `configureHandover`), so the reverted program calls `Config.GetWitnessPath` and `findInheritedLock` (node/handover.go) again, and fails in the same way; `handover.Revert` then has nothing to return to. `server.Check` / `node.CheckIdentity` test only the credentials, and `CheckHandover` only the disk alarm.
- Same mistake (by reading): every file that `Open` reads and `--check` does not: `voter-moves.json`, `cluster-id` against a bundle of another cluster, a data directory behind a changed symbolic link, a follower's site or scope files.
- Untried fix: in `CheckHandover`, while the node still serves, verify that each held lock is still the file at its freshly resolved path (or take the new lock file then); pass the resolved witness path in the settings; let a reverted program keep its inherited locks unconditionally; load `genesis.json` and compare the cluster ID in `--check`.

**Test.** The reproducer `reload-kills-voter-after-bundle-sync`, which is expected to fail.
