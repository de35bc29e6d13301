#!/usr/bin/env python3
"""A stage's check is not given a canary that stores only some of the changed keys, although it serves those.

The canaries are replica-1 and the site "shop", which stores routes/shop/. The version breaks routes/shop/cart, and also
changes routes/api. The check tests each site of $EPILOG_ROLLOUT_SITES at its own server.
Expected: the check gets "shop" and fails, as with 40c47cac. --control changes only routes/shop/cart.
"""
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("v1.yaml", "api: pool-a\nshop/cart: pool-a\n"))
    cluster.add_follower_site("shop", "routes/shop/")
    for site in ("shop", "replica-1"):
        cluster.run_epilog("site", "label", site, "ring=canary")
    cluster.start_follower("till", cluster.create_token("shop-servers", "--join", "shop"), "replica-1,replica-2")
    get = f"{cluster.deployment.binary} get --endpoints"
    cluster.write_file("health.sh", f"""echo "$EPILOG_ROLLOUT_SITES / $EPILOG_ROLLOUT_REACHED_SITES" > checked-sites
        for site in $EPILOG_ROLLOUT_REACHED_SITES; do case $site in
          shop) {get} {cluster.get_endpoint("till")} routes/shop/cart;;
          *) {get} {cluster.get_endpoint("replica-1")} routes/api;;
        esac | grep -q '^pool-' || exit 1; done""")
    version = cluster.write_file("v2.yaml", f"api: {'pool-a' if IS_CONTROL else 'pool-b'}\nshop/cart: typo\n")
    result = cluster.run_epilog("apply", "--prefix", "routes/", version, "--stages", "ring=canary:3s",
                                "--check", "sh health.sh", "--check-interval", "500ms", check=False)
    checked_sites = (cluster.directory / "checked-sites").read_text().strip()
    value = cluster.send_request("replica-2", "GET", "/v1/kv/routes/shop/cart?consistency=linearizable").body
    if value == "typo":
        return f"apply exited with {result.returncode}, and every site has 'typo'; the check got only: {checked_sites}"


run_reproducer(find_violation)
