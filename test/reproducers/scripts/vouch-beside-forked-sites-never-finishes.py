#!/usr/bin/env python3
"""The only voter returns to a machine image and commits a write before its sites return. It then stops, and gets a vouch.

Expected (voters.md): the vouch continues from the sites' later state. --control starts the sites before the voter,
and omits the write. --no-write starts the sites after the voter, and omits the write too.
"""
import shutil
import sys
import time

from lib.namespace_cluster import restore_in_place, wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import ArchiveFleet, run_scenario


def check_vouch(fleet: ArchiveFleet) -> str | None:
    fleet.start_all()
    fleet.wait_for_index(fleet.site_names, fleet.put_key("voter-1", "key", "old"))
    fleet.stop_nodes(["voter-1"])
    shutil.copytree(fleet.directory / "voter-1", fleet.directory / "image")
    witness = fleet.deployment_directory / "nodes/voter-1/witness.current"
    content = witness.read_bytes()
    fleet.start_nodes(["voter-1"])
    for _ in range(300):
        index = fleet.put_key("voter-1", "key", "later")
    fleet.wait_for_index(fleet.site_names, index)
    fleet.stop_nodes(list(fleet.processes))
    restore_in_place(fleet.directory / "image", fleet.directory / "voter-1")
    witness.write_bytes(content)
    if IS_CONTROL:
        fleet.start_nodes(fleet.site_names)
        time.sleep(3)
        fleet.start_nodes(["voter-1"])
    else:
        fleet.start_nodes(["voter-1"])
        if "--no-write" in sys.argv:
            time.sleep(5)
        else:
            fleet.put_key("voter-1", "other", "fork")
        fleet.start_nodes(fleet.site_names)
    require(wait_until(lambda: "vouch" in str(fleet.get_status("voter-1").get("alarms")), 30), "the voter did not stop")
    print("before the vouch:", fleet.get_status("voter-1").get("alarms"))
    fleet.stop_nodes(["voter-1"])
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"])
    if not wait_until(lambda: fleet.try_write("voter-1"), 90):
        return f"no write succeeds 90 s after the vouch: {fleet.get_status('voter-1').get('alarms')}"
    return None


run_scenario(check_vouch, voter_count=1, site_count=3)
