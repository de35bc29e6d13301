#!/usr/bin/env python3
"""A drill restores the production voter's bundle on a host that has its address, but cannot reach production.

When the host becomes reachable, production takes the drill's state, and loses its later writes.
`--listen` stands for the interface of that host. Expected: a cluster that has a leader keeps its state. --control stays isolated.
"""
import shutil
import subprocess
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario


def check_drill(fleet):
    fleet.start_all()
    fleet.require_cli("backup", "--output", "backup", "--min-index", fleet.put_key("voter-1", "initial", "value"), node="site-1")
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "after-backup", "value"))
    # The source address of `epilog restore`, which runs on the drill host, is 127.0.0.1.
    fleet.addresses.update(drill="127.0.3.1:7400", command="127.0.0.1:0")
    fleet.http_ports["drill"] = 14900
    shutil.copytree(fleet.deployment_directory / "nodes/voter-1", fleet.directory / "drill")
    flags = ["--config", fleet.directory / "drill/epilog.yaml", "--data-dir", fleet.directory / "drill-data"]
    fleet.partition_nodes(["drill", "command"])
    fleet.create_plan("backup", "plan.json", "--trust-backup")
    exit_code, output = fleet.run_cli("restore", "backup", "--plan", "plan.json", "--yes", *flags)
    require(exit_code == 0, output)
    fleet.processes["drill"] = subprocess.Popen([fleet.binary, "voter", *flags, "--listen", fleet.addresses["drill"], "--http", fleet.get_endpoint("drill")],
                                                stderr=subprocess.DEVNULL)
    require(wait_until(lambda: fleet.try_write("drill"), 30), "the drill's cluster did not form")
    time.sleep(1)
    if not IS_CONTROL:
        fleet.clear_filter()
    if wait_until(lambda: fleet.read_key("site-1", "after-backup")[0] == 404, 30):
        return "a production site has switched to the drill's state, and lacks an acknowledged write"


run_scenario(check_drill, voter_count=1, site_count=1)
