#!/usr/bin/env python3
# The leader of an idle cluster survives the loss of the two other voters' disks, and a vouch loses no write. If a rollout
# is active, the archiver records a gap (EpilogArchiveGap), and the index at which `rollout status` shows the abort
# cannot be restored. Expected: a start of a new history. --control has no rollout.
import re
import time
from pathlib import Path

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_vouch(fleet):
    fleet.start_all()
    fleet.start_archiver("--segment-interval", "1s", "--retry-timeout", "2s")
    fleet.wait_for_checkpoints()
    path = fleet.directory / "routes.yaml"
    path.write_text("api: good\n")
    fleet.require_cli("apply", "--prefix", "routes/", path, node="voter-1")
    if not IS_CONTROL:
        path.write_text("api: new\n")
        fleet.require_cli("apply", "--prefix", "routes/", path, "--only", "site=site-1", "--wait", node="voter-1")
    fleet.wait_until_archived()
    leader = fleet.find_leader()
    lost = [name for name in fleet.voter_names if name != leader]
    fleet.kill_nodes(lost)
    time.sleep(2)
    for name in lost:
        fleet.erase_data(name)
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags(lost[0]))
    fleet.start_nodes(lost)
    require(wait_until(lambda: fleet.try_write(leader), 90), "writes did not resume")
    fleet.wait_for_checkpoints(2)
    fleet.wait_until_archived()
    if list(Path(fleet.archive).glob("gap/*/*")):
        errors = [line for line in fleet.read_log("archiver").splitlines() if "ERROR" in line]
        index = re.search(r"abort at index (\d+)", fleet.require_cli("rollout", "status", node=leader))[1]
        output = fleet.try_archive_plan(index, "--trust-backup")[1]
        return "\n".join(["the vouch has lost nothing, and the archive records a gap:", *errors, output[:300]])


run_scenario(check_vouch, voter_count=3, site_count=1)
