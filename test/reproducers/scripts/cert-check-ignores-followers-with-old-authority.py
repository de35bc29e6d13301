#!/usr/bin/env python3
# A follower has `cluster-ca: ca.pem`. The authority is rotated by the steps of docs/reference/security.md, which start
# each stage once `cert check` succeeds. `cert check` exits with 0 although the follower has only the old authority, and
# the next stage then cuts it off from the log: it serves old rules until someone copies the file.
# Expected: `cert check`, which covers "every site ... with its followers" (docs/reference/cli.md), exits with 9 before
# the stage `activate`, or the follower keeps following.
# --control also copies ca.pem to the follower.
import shutil
import time

from lib.deploy import IS_CONTROL, exit_with_setup_error, exit_with_verdict, start_fleet
from lib.namespace_cluster import wait_until

with start_fleet(site_names=["fra-1"]) as fleet:
    fleet.get_config_directory("edge-1").mkdir(parents=True)
    shutil.copy(fleet.deployment / "ca.pem", fleet.get_config_directory("edge-1"))
    fleet.add_follower("edge-1", "10.0.9.1", "10.0.1.1:7100", fleet.create_token("servers", "--join", "fra-1"), "cluster-ca: ca.pem\n")
    fleet.wait_until_ready("edge-1")
    fleet.run_cli("put", "block/192.0.2.1", "old", "--wait", check=True)

    for stage in ("prepare", "activate"):
        fleet.run_cli("cert", "rotate-ca", stage, "--dir", "deployment", check=True)
        for name in ("voter-1", "fra-1"):
            fleet.install_files(name, "*.pem")
        if IS_CONTROL:
            shutil.copy(fleet.deployment / "ca.pem", fleet.get_config_directory("edge-1"))
        if not wait_until(lambda: fleet.run_cli("cert", "check", "--dir", "deployment").returncode == 0, 15):
            if IS_CONTROL or stage != "prepare":
                exit_with_setup_error(f"cert check fails after {stage}")
            exit_with_verdict(False, "cert check fails while the follower lacks the new authority")

    fleet.run_cli("put", "block/192.0.2.1", "new", check=True)
    time.sleep(8)
    response = fleet.send_request("edge-1", "GET", "/v1/kv/block/192.0.2.1")
    exit_code = fleet.run_cli("cert", "check", "--dir", "deployment").returncode
    exit_with_verdict(response.body != b"new", f"cert check passed after both stages; 8 s after a write the follower serves "
                      f"{response.body.decode()!r}, and cert check exits with {exit_code}")
