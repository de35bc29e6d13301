#!/usr/bin/env python3
"""A stage fails although its canary stores and serves every changed key.

The site "shop" may store routes/, and the token of its follower reads routes/shop/. The version changes only
routes/shop/cart. Expected (rollouts.md): the stage passes, as with 40c47cac. --control lets the token read all of routes/.
"""
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("v1.yaml", "api: pool-a\nshop/cart: pool-a\n"))
    cluster.add_follower_site("shop", "routes/")
    cluster.run_epilog("site", "label", "shop", "ring=canary")
    token = cluster.create_token("tills", "--join", "shop", "--read", "routes/" if IS_CONTROL else "routes/shop/")
    cluster.start_follower("till", token, "replica-1,replica-2")
    check = f"{cluster.deployment.binary} get routes/shop/cart --endpoints {cluster.get_endpoint('till')} | grep -q pool-b"
    result = cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("v2.yaml", "api: pool-a\nshop/cart: pool-b\n"),
                                "--stages", "ring=canary:2s", "--check", check, "--timeout", "5s", check=False)
    if result.returncode != 0:
        return f"a healthy version was aborted with exit code {result.returncode}, although the canary stores the only changed key"


run_reproducer(find_violation)
