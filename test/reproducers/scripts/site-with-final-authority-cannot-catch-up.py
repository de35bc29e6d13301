#!/usr/bin/env python3
# The last stage of a rotation of the authority is being distributed: a site has its files, and the leader not yet.
# That site starts with an empty disk. It refuses the log that was signed under the old authority, asks for no
# checkpoint, and stays `searching` and not ready although every peer is healthy.
# Expected: "a node that lacks blocks signed under the old authority catches up by snapshot"
# (docs/reference/security.md), as a follower does in the same situation.
# --control gives the voter its files too.
import shutil

from lib.deploy import IS_CONTROL, exit_with_setup_error, exit_with_verdict, start_fleet
from lib.namespace_cluster import wait_until

with start_fleet(site_names=["fra-1", "lim-1"]) as fleet:
    for stage in ("prepare", "activate"):
        fleet.run_cli("cert", "rotate-ca", stage, "--dir", "deployment", check=True)
        for name in fleet.roles:
            fleet.install_files(name, "*.pem")
        if not wait_until(lambda: fleet.run_cli("cert", "check", "--dir", "deployment").returncode == 0, 20):
            exit_with_setup_error(f"cert check fails after {stage}")
    fleet.run_cli("put", "routes/api", "pool-a", "--wait", check=True)

    fleet.run_cli("cert", "rotate-ca", "finish", "--dir", "deployment", check=True)
    for name in ["fra-1", "lim-1"] + (["voter-1"] if IS_CONTROL else []):
        fleet.install_files(name, "*.pem")
    fleet.stop_node("lim-1")
    shutil.rmtree(fleet.directory / "lim-1/data")
    fleet.start_node("lim-1")
    is_ready = wait_until(lambda: fleet.send_request("lim-1", "GET", "/readyz").status == 200, 60)
    exit_with_verdict(not is_ready, "the emptied site is ready" if is_ready else "the emptied site is not ready after 60 s")
