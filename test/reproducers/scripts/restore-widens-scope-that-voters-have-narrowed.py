#!/usr/bin/env python3
# A partner's site loses the prefix secrets/ after the plan's later state. `epilog restore` sees that in each voter's own
# data, but accepts the plan, and the partner's follower receives secrets/ again. Nothing reports it.
# Expected: a refusal, as for a revoked token, or the narrow scope. --control creates the plan after the change.
from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_scope(fleet):
    fleet.start_all()
    fleet.require_cli("site", "add", "partner", "--follower", "--prefix", "routes/", "--prefix", "secrets/", node="voter-1")
    (fleet.directory / "join.token").write_text(fleet.run_split("token", "create", "partner", "--join", "partner", node="voter-1")[1])
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", fleet.get_endpoint("site-1"), "--token-file", "join.token",
                        "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    fleet.wait_for_index(["site-1", "follower"], fleet.put_key("voter-1", "secrets/key", "old"))
    fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    if not IS_CONTROL:
        fleet.create_plan("monday.backup", "plan.json", node="site-1")
    fleet.require_cli("site", "add", "partner", "--follower", "--prefix", "routes/", node="voter-1")
    require(wait_until(lambda: fleet.read_key("follower", "secrets/key")[0] == 421, 20), "the follower still stores secrets/")
    if IS_CONTROL:
        fleet.create_plan("monday.backup", "plan.json", node="site-1")

    fleet.stop_nodes(fleet.voter_names)
    for name in fleet.voter_names:
        exit_code, output = fleet.run_cli("restore", "monday.backup", "--plan", "plan.json", "--overwrite", *fleet.build_voter_flags(name))
        if exit_code != 0:
            require(not IS_CONTROL and "partner" in output, f"epilog restore exited with {exit_code}: {output}")
            return None
    fleet.start_nodes(fleet.voter_names)
    fleet.wait_for_index(["follower"], fleet.put_key("voter-1", "secrets/key", "new"))
    if wait_until(lambda: fleet.read_key("follower", "secrets/key")[1] == "new", 8):
        return "the partner's follower has a value of secrets/ that was written after the restore"


run_scenario(check_scope, voter_count=3, site_count=1)
