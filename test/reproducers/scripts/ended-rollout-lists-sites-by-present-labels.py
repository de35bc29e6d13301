#!/usr/bin/env python3
# A rollout for ring=canary is aborted. Another site then gets that label, and the rollout's stage lists it, although it never had the version.
# Expected: only the first site. --control gives the other site another label.
import json

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("site", "label", "replica-1", "ring=canary")
    cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("routes.yaml", "api: pool-b\n"), "--only", "ring=canary", "--wait")
    cluster.run_epilog("rollout", "abort", "--prefix", "routes/", "--wait")
    cluster.run_epilog("site", "label", "replica-2", "ring=late" if IS_CONTROL else "ring=canary")
    output = cluster.run_epilog("rollout", "status", "--prefix", "routes/", "--json").stdout
    if "replica-2" in json.loads(output)["ended"][0]["stages"][0]["sites"]:
        return "the aborted rollout lists replica-2"


run_reproducer(find_violation, voter_count=1, replica_count=2)
