#!/usr/bin/env python3
# A leaked secret is ended with `token rotate --grace 0`, and a site's prefixes are narrowed. A vouch loses both, and
# the operator gets the lost writes back with `restore plan --archive --at INDEX`. The backup has the new secret and the
# narrow scope, but the plan takes the vouch's history for a later state: the leaked secret is valid, the new one is
# refused, and the site's scope is wide again.
# Expected: the access rights at INDEX. --control leaves out the vouch.
import json

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_secrets(fleet):
    fleet.start_all()
    fleet.start_archiver("--segment-interval", "1s")
    fleet.wait_for_checkpoints()
    leaked_secret = fleet.run_split("token", "create", "deploy", "--write", "routes/", node="voter-1")[1].strip()
    fleet.require_cli("site", "add", "partner", "--follower", "--prefix", "routes/", "--prefix", "secrets/", node="voter-1")
    fleet.require_cli("site", "maintenance", "partner", "on", node="voter-1")
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "routes/api", "pool-a"))
    fleet.partition_nodes(["site-1"])
    new_secret = fleet.run_split("token", "rotate", "deploy", "--grace", "0", node="voter-1")[1].strip()
    fleet.require_cli("site", "add", "partner", "--follower", "--prefix", "routes/", node="voter-1")
    target_index = fleet.wait_until_archived()
    require(fleet.read_key("voter-1", "routes/api", token=leaked_secret)[0] == 401, "the rotation had no effect")

    fleet.kill_nodes(fleet.voter_names)
    for name in fleet.voter_names:
        fleet.erase_data(name)
    fleet.clear_filter()
    if not IS_CONTROL:
        for name in fleet.voter_names[:2]:
            fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags(name))
        fleet.start_nodes(fleet.voter_names)
        require(wait_until(lambda: fleet.try_write("voter-1"), 90), "writes did not resume")
        fleet.wait_until_archived()
        fleet.wait_for_checkpoints(2)
        fleet.stop_nodes(fleet.voter_names)

    exit_code, output, backup_path, plan_path = fleet.try_archive_plan(target_index, node="site-1")
    require(exit_code == 0, f"restore plan exited with {exit_code}: {output}")
    print(output)
    fleet.restore_voters(fleet.voter_names, backup_path, plan_path)
    fleet.start_nodes(fleet.voter_names)
    fleet.put_key("voter-1", "routes/api", "pool-b")
    require(wait_until(lambda: fleet.is_ready("voter-1"), 30), "voter-1 is not ready after the restore")
    statuses = [fleet.read_key("voter-1", "routes/api", token=secret)[0] for secret in (leaked_secret, new_secret)]
    sites = json.loads(fleet.require_cli("site", "list", "--json", node="voter-1"))
    prefixes = next(site["prefixes"] for site in sites if site["name"] == "partner")
    if statuses != [401, 200] or prefixes != ["routes/"]:
        return f"the leaked secret gets status {statuses[0]}, the new one {statuses[1]}, and the site stores {prefixes}"


run_scenario(check_secrets, voter_count=3, site_count=1)
