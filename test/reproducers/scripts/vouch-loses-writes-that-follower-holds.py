#!/usr/bin/env python3
# Only a running full follower still holds an acknowledged write. No surviving upstream knows its token, and a vouch continues without it.
# Expected: the cluster keeps the write. --control lets a replica keep it too.
from lib.namespace_cluster import wait_until
from lib.operator import require
from lib.operator_archive import run_scenario
from lib.vouch import vouch_beside_follower


def check_write(fleet):
    fleet.start_all()
    vouch_beside_follower(fleet, lambda: fleet.put_key("voter-1", "routes/api", "new"))
    require(wait_until(lambda: fleet.read_key("voter-1", "routes/api")[0] == 200, 30), "the voter does not serve routes/api")
    if fleet.read_key("voter-1", "routes/api")[1] == "old":
        return "after the vouch, the voter lacks a write that the follower had"


run_scenario(check_write, voter_count=1, site_count=2)
