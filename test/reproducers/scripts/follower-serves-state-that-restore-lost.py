#!/usr/bin/env python3
# A follower's token is newer than the backup. After the restore its upstream refuses it, and it keeps answering with a value
# of the lost history.
# Expected: it stops serving that state. --control creates the token before the backup.
from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL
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
    fleet.start_process("follower", "follower", "--upstream", fleet.get_endpoint("site-1"), "--token-file", "join.token",
                        "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    fleet.wait_for_index(["site-1", "follower"], fleet.put_key("voter-1", "routes/api", "lost"))
    fleet.create_plan("monday.backup", "plan.json", node="site-1")
    fleet.stop_nodes(fleet.voter_names)
    fleet.restore_voters(fleet.voter_names, "monday.backup", "plan.json")
    fleet.start_nodes(fleet.voter_names)
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "routes/web", "new"))
    if not wait_until(lambda: fleet.read_key("follower", "routes/api")[1] != "lost", 10):
        return "10 s after its upstream had the restored state, the follower serves the lost value"


run_scenario(check_follower, voter_count=1, site_count=1)
