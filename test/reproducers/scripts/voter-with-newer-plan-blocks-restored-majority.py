#!/usr/bin/env python3
# Three of five voters run with one restore plan, and a fourth with a plan that was created later. No cluster forms, and
# each voter says that it waits for "3 of 5 voters to start with the same data", which they have.
# Expected (restore.md): the cluster forms once a majority runs with one plan. --control gives the fourth the older plan.
from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, run_scenario


def check_founding(fleet):
    fleet.start_all()
    fleet.put_key("voter-1", "routes/api", "pool-a")
    fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    fleet.stop_nodes(fleet.voter_names)
    plan_paths = ["first.json", "second.json"]
    for path in plan_paths:
        fleet.create_plan("monday.backup", path, "--trust-backup")
    majority_plan, minority_plan = reversed(plan_paths) if IS_CONTROL else plan_paths
    fleet.restore_voters(fleet.voter_names[:3], "monday.backup", majority_plan)
    fleet.restore_voters(["voter-4"], "monday.backup", minority_plan)
    fleet.start_nodes(["voter-4", *fleet.voter_names[:3]])
    if not wait_until(lambda: fleet.try_write("voter-1"), 25):
        return f"no write succeeds after 25 s; voter-1 reports {fleet.get_status('voter-1').get('alarms')}"


run_scenario(check_founding, voter_count=5, site_count=0)
