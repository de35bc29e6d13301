#!/usr/bin/env python3
# A voter that `member add` has added, but that has never run, is a learner that counts toward no majority. A restore
# makes it a founder, so a majority grows from 3 to 4, and the restored cluster stops after two of its five voters fail.
# Expected: writes continue with three of five voters, as before the restore. --control leaves out the restore.
from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario


def check_majority(fleet):
    fleet.start_all()
    fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    fleet.require_cli("member", "add", "voter-6", "--address", "127.0.1.6:7400", "--dir", "deployment", node="voter-1")
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "routes/api", "pool-a"))
    if not IS_CONTROL:
        fleet.stop_nodes(fleet.voter_names)
        fleet.create_plan("monday.backup", "plan.json", node="site-1")
        fleet.restore_voters(fleet.voter_names, "monday.backup", "plan.json")
        fleet.start_nodes(fleet.voter_names)
        fleet.put_key("voter-1", "routes/api", "pool-b")
    require(wait_until(lambda: fleet.run_cli("member", "list", node="voter-1")[1].count("learner") == 1, 30),
            "expected voter-6 as the only learner")
    print(fleet.require_cli("member", "list", node="voter-1"))
    fleet.kill_nodes(["voter-4", "voter-5"])
    if not wait_until(lambda: fleet.try_write("voter-1"), 15):
        return fleet.run_cli("status", node="voter-1")[1].splitlines()[-1]


run_scenario(check_majority, voter_count=5, site_count=1)
