#!/usr/bin/env python3
# During a rollout that adds an expiring key, `put --ttl` of 300,000 bytes to that key is accepted, and so is the finish.
# The leader's commit of the version then fails with too_large at each attempt. `rollout finish --wait` exits with 0,
# the rollout stays "finishing", and every apply and rollback of the prefix exits with 4.
# Expected: the put or the finish is refused, or the version is committed.
from lib.namespace_cluster import wait_until
from lib.rollouts import fetch_rollouts
from lib.rules import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.apply_mapping("pages/", {"home": "a"}, "--ttl", "2h")
    pages = {"home": "a", "maintenance": "b"}
    cluster.apply_mapping("pages/", pages, "--ttl", "2h", "--only", "site=site-1")
    cluster.write_file("page.html", "x" * (200_000 if IS_CONTROL else 300_000))
    cluster.run_epilog("put", "pages/maintenance", "--file", "page.html", "--ttl", "24h", check=False)
    finish = cluster.run_epilog("rollout", "finish", "--prefix", "pages/", "--timeout", "5s", "--wait", check=False)
    if wait_until(lambda: fetch_rollouts(cluster, "pages/")[0]["state"] != "finishing", 30):
        return None
    apply = cluster.apply_mapping("pages/", pages, "--ttl", "2h", check=False)
    return (f"`rollout finish --wait` exited with {finish.returncode}; 30 s later the rollout of 2 keys is still "
            f"finishing, and apply exits with {apply.returncode}")


run_reproducer(find_violation, site_count=1)
