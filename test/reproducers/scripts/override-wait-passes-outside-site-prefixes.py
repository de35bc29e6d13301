#!/usr/bin/env python3
# A site of followers stores only routes/. `override put --wait` of a key under waf/ for that site exits with 0, although no
# server has the value.
# Expected: the put or the wait fails, as the wait of a rollout does. --control lets the site store waf/ too.
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.add_follower_site("shop", "routes/", *(["waf/"] if IS_CONTROL else []))
    cluster.start_follower("till", cluster.create_token("join", "--join", "shop"), "replica-1")
    result = cluster.run_epilog("override", "put", "waf/mode", "strict", "--only", "site=shop", "--wait", check=False)
    response = cluster.send_request("till", "GET", "/v1/kv/waf/mode")
    if result.returncode == 0 and response.body != "strict":
        return f"--wait passed, and the site's only server answers {response.status}"


run_reproducer(find_violation, voter_count=1, replica_count=1)
