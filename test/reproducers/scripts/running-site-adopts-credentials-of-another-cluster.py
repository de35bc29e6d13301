#!/usr/bin/env python3
# A running replica loads the *.pem files of another cluster if they have its name, which a start refuses. Its data is
# then replaced by the other cluster's, which it serves under the first cluster's ID. It never starts again.
# Expected (security.md: "two clusters never mix"): it keeps its credentials, as for a bundle with another name.
# --control leaves the site's files as they are.
import shutil

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario


def check_cluster_id(fleet):
    fleet.start_all()
    fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    index = fleet.put_key("voter-1", "routes/api", "first cluster")
    fleet.wait_for_index(["site-1"], index)
    first_id = fleet.read_key("site-1", "routes/api")[2]["Epilog-Cluster"]

    # A second deployment with the same names and addresses is restored from the backup.
    fleet.stop_nodes(["voter-1"])
    fleet.erase_data("voter-1")
    fleet.require_cli("init", "--dir", "second", "--voters", "voters", "--sites", "sites")
    shutil.rmtree(fleet.deployment_directory / "nodes/voter-1")
    shutil.copytree(fleet.directory / "second/nodes/voter-1", fleet.deployment_directory / "nodes/voter-1")
    fleet.create_plan("monday.backup", "plan.json", "--trust-backup")
    fleet.restore_voters(["voter-1"], "monday.backup", "plan.json")
    fleet.start_nodes(["voter-1"])
    fleet.put_key("voter-1", "routes/api", "second cluster")
    require(wait_until(lambda: fleet.is_ready("voter-1"), 20), "voter-1 is not ready")
    require(fleet.read_key("voter-1", "routes/api")[2]["Epilog-Cluster"] != first_id, "both clusters have one ID")

    if not IS_CONTROL:
        for path in (fleet.directory / "second/nodes/site-1").glob("*.pem"):
            shutil.copy(path, fleet.deployment_directory / "nodes/site-1")
    if not wait_until(lambda: fleet.read_key("site-1", "routes/api")[1] == "second cluster", 20):
        return None
    served_id = fleet.read_key("site-1", "routes/api")[2]["Epilog-Cluster"]
    status_code = wait_until(lambda: fleet.run_cli("status", "--stale", node="voter-1")[0] == 0, 10)
    fleet.stop_nodes(["site-1"])
    fleet.start_nodes(["site-1"])
    wait_until(lambda: fleet.processes["site-1"].poll() is not None, 5)
    return (f"site-1 serves the second cluster's value with Epilog-Cluster of the {'first' if served_id == first_id else 'second'}; "
            f"status --stale passes: {bool(status_code)}; its next start: {fleet.read_log('site-1').splitlines()[-1]}")


run_scenario(check_cluster_id, voter_count=1, site_count=1)
