#!/usr/bin/env python3
"""The only voter returns to a machine image, and acknowledges a write. A vouch continues from the site's longer log.

Expected: a read with the index of that write as min_index has the write, or fails with history_mismatch.
--control leaves the site stopped, so the vouch keeps the write.
"""
import shutil

from lib.namespace_cluster import restore_in_place, wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import ArchiveFleet, run_scenario


def check_read(fleet: ArchiveFleet) -> str | None:
    fleet.start_all()
    fleet.put_key("voter-1", "key", "old")
    fleet.stop_nodes(["voter-1"])
    shutil.copytree(fleet.directory / "voter-1", fleet.directory / "image")
    witness_path = fleet.deployment_directory / "nodes/voter-1/witness.current"
    witness = witness_path.read_bytes()
    fleet.start_nodes(["voter-1"])
    fleet.wait_for_index(fleet.site_names, [fleet.put_key("voter-1", "key", "later") for _ in range(300)][-1])
    fleet.stop_nodes(list(fleet.processes))
    restore_in_place(fleet.directory / "image", fleet.directory / "voter-1")
    witness_path.write_bytes(witness)
    fleet.start_nodes(["voter-1"])
    index = fleet.put_key("voter-1", "forked", "acknowledged")
    fleet.stop_nodes(["voter-1"])
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"] if IS_CONTROL else [*fleet.site_names, "voter-1"])
    require(wait_until(lambda: fleet.try_write("voter-1") and fleet.is_ready("voter-1"), 90), "writes did not resume")
    status = fleet.send_request("voter-1", "GET", f"/v1/kv/forked?min_index={index}")[0]
    require(status in (200, 404, 409), f"the read has status {status}")
    return f"the read with min_index={index} finds no key" if status == 404 else None


run_scenario(check_read, voter_count=1, site_count=1)
