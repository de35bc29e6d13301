#!/usr/bin/env python3
# A blocklist at the canary covers the operator's own probes, so the operator sets a guard with --protect. The running
# rollout is still promoted and finished, and its commit puts the protected address at every site.
# Expected: the guard refuses the promotion and the finish, as a freeze does, and as it refuses a direct apply.
from lib.rollouts import read_value
from lib.rules import IS_CONTROL, run_reproducer

GUARD_ARGUMENTS = ["guard", "set", "--prefix", "block/", "--network-keys", "--protect", "198.51.100.0/24"]


def find_violation(cluster):
    cluster.apply_mapping("block/", {"203.0.113.7": "1"})
    if IS_CONTROL:
        cluster.run_epilog(*GUARD_ARGUMENTS)
    cluster.apply_mapping("block/", {"203.0.113.7": "1", "198.51.100.7": "1"}, "--only", "site=site-1", check=False)
    guard = cluster.run_epilog(*GUARD_ARGUMENTS, check=False)
    cluster.run_epilog("rollout", "promote", "--prefix", "block/", "--only", "site=site-2", check=False)
    finish = cluster.run_epilog("rollout", "finish", "--prefix", "block/", check=False)
    if guard.returncode == 0 and read_value(cluster, "site-3", "block/198.51.100.7") is not None:
        return f"the finish exited with {finish.returncode} after the guard was set, and site-3 blocks the protected 198.51.100.7"
    return None


run_reproducer(find_violation, site_count=3)
