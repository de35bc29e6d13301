#!/usr/bin/env python3
"""A drill restores the production voter's bundle on a host that has its address, but cannot reach production.

When the host becomes reachable, production's leader gives way to the drill's history.
`--listen` stands for the interface of that host. Expected: a cluster that has a leader keeps its state, and accepts writes. --control stays isolated.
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
    time.sleep(10)
    if not wait_until(lambda: fleet.try_write("voter-1") and fleet.read_key("site-1", "after-backup")[0] == 200, 15):
        return "production refuses writes, or has lost an acknowledged one"


run_scenario(check_drill, voter_count=1, site_count=1)
