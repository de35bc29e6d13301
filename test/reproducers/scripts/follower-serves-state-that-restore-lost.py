#!/usr/bin/env python3
# A follower's token is newer than the backup. It is paused during the restore. Its upstream then refuses it, and it answers with a value
# of the lost history.
# Expected: it stops serving that state. --control creates the token before the backup.
import signal
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_follower(fleet):
    fleet.start_all()
    fleet.put_key("voter-1", "routes/api", "restored")
    if not IS_CONTROL:
        fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    (fleet.directory / "join.token").write_text(fleet.run_split("token", "create", "servers", "--join", "site-1", "--yes", node="voter-1")[1])
    if IS_CONTROL:
        fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    fleet.http_ports["follower"] = 14900
    command = ["follower", "--upstream", fleet.get_endpoint("site-1"), "--token-file", "join.token", "--data-dir", "follower",
               "--http", fleet.get_endpoint("follower")]
    fleet.start_process("follower", *command)
    fleet.wait_for_index(["site-1", "follower"], fleet.put_key("voter-1", "routes/api", "lost"))
    require(wait_until(lambda: fleet.read_key("follower", "routes/api")[1] == "lost", 30), "the follower does not serve")
    fleet.create_plan("monday.backup", "plan.json", node="site-1")
    fleet.processes["follower"].send_signal(signal.SIGSTOP)
    fleet.stop_nodes(["site-1", *fleet.voter_names])
    fleet.restore_voters(fleet.voter_names, "monday.backup", "plan.json")
    fleet.start_nodes(["site-1", *fleet.voter_names])
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "routes/web", "new"))
    fleet.processes["follower"].send_signal(signal.SIGCONT)
    time.sleep(10)
    status, value, _ = fleet.read_key("follower", "routes/api")
    print(f"the follower answers {status}: {value}")
    if value == "lost":
        return "10 s after it resumed beside a restored upstream, the follower serves the lost value"


run_scenario(check_follower, voter_count=1, site_count=1)
