#!/usr/bin/env python3
# `epilog backup` with a --backup token fails at a scoped follower, which relays the same request of an administrator.
# Expected: it is relayed. --control uses the administrator's token.
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.add_follower_site("shop", "routes/")
    token = cluster.create_token("nightly", "--backup")
    cluster.start_follower("till", cluster.create_token("join", "--join", "shop"), "replica-1")
    cluster.run_epilog("backup", "--output", "direct.backup", nodes="replica-1", token=token)
    result = cluster.run_epilog("backup", "--output", "relayed.backup", nodes="till", token=None if IS_CONTROL else token, check=False)
    if result.returncode != 0:
        return f"backup at the follower exited with {result.returncode}"


run_reproducer(find_violation, voter_count=1, replica_count=1)
