#!/usr/bin/env python3
# Each `override put` of a new key makes a record of its own for each site=NAME, and a cluster holds 4,096 records.
# After 1,366 keys at three sites, one team has used them all: every other team's new override is refused. The remedy
# that the error names, `override apply`, fails with too_large, and so does `override del --prefix`.
# Expected: the other team's override commits, and `override apply` replaces the overrides of a site in one commit.
import concurrent.futures
import json

from lib.rollouts import create_token, send_with_token
from lib.rules import IS_CONTROL, run_reproducer

SELECTORS = ["site=site-1", "site=site-2", "site=site-3"]


def find_violation(cluster):
    abuse_token = create_token(cluster, "abuse-team", "--write", "block/")
    routes_token = create_token(cluster, "routes-team", "--write", "routes/")

    def put_override(number):
        key = f"block/10.{100 + number // 100}.{100 + number % 100}.1"
        body = json.dumps({"only": SELECTORS, "ops": [{"op": "put", "key": key, "value": "1"}]})
        return send_with_token(cluster, abuse_token, "/v1/txn", body)

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(put_override, range(100 if IS_CONTROL else 1400)))
    print(f"{statuses.count(200)} of {len(statuses)} overrides of one key were accepted")
    other = cluster.run_epilog("override", "put", "routes/api", "pool-b", "--only", "site=site-1",
                               "--token", routes_token, check=False)
    remedy = cluster.run_epilog("override", "apply", "--prefix", "block/", cluster.write_file("block.json", '{"10.0.0.1": "1"}'),
                                "--only", "site=site-1", "--token", abuse_token, check=False)
    deletion = cluster.run_epilog("override", "del", "--prefix", "block/", "--only", "site=site-2", "--yes",
                                  "--token", abuse_token, check=False)
    if other.returncode or remedy.returncode or deletion.returncode:
        return (f"after {statuses.count(200)} keys, another team's override exits with {other.returncode}, "
                f"`override apply` with {remedy.returncode}, and `override del --prefix` with {deletion.returncode}")
    return None


run_reproducer(find_violation, site_count=3)
