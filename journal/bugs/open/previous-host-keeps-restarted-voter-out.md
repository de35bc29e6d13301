# A moved voter's previous host can keep it out after a restart

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac; what b2c135e9 left of `previous-host-of-moved-voter-excludes-it`.

**Steps.** Three voters. Move v2 with its volume to a new address. Its previous host boots again, now without the volume (empty data directory and witness, same bundle). Kill v3. Stop the moved v2 for 10 s, and start it.
**Expected.** Writes resume, since two intact voters of three reach each other. 40c47cac: they resume at once.
**Got.** v1 logs `a voter has moved ... from=127.0.3.1:7400 to=127.0.1.2:7400`. No leader is elected within 50 s of v2's return. The only alarm is `cloned identity`.

Variants:
- `--previous=intact --down-seconds=45` (the previous host has its old files, and the moved voter reboots): the same outage. The 30 s only move the threshold.
- `--third=up`: after a 10 s restart the **empty** previous host is the member, and the intact voter is out. nodes.md says that "a process at a voter's earlier address ... takes over only after the voter has been unreachable for 30 s".

**Promise.** nodes.md, the sentence above.
**Repeats.** The default 2 of 2, each variant 1 of 1; `--control` passes, and 40c47cac passes all three.
**Cause.** internal/node/roster/locator.go. (1) `hasKeptAddress` is false for a rejoining process, so an empty previous host skips `minReturnSilence`. (2) `isDisputed` needs a report from a third voter. With that voter down the move is neither agreed nor withdrawn, although the logged address answers again.
**Untried fix.** Record no move while it cannot be agreed (some other voter does not answer): the exclusion gains nothing then. Apply the delay to every process that announces only because it hears no leader. Better, let a return to a replaced address need `member confirm-move`.

**Test.** The reproducer `previous-host-keeps-restarted-voter-out`, which is expected to fail.
