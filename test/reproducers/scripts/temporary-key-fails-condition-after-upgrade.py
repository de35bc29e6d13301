#!/usr/bin/env python3
# After the upgrade from 2d8a7d4, a temporary key (`put --ttl`) fails `apply --if-unchanged-since` of a rule set that the
# old release applied, with exit code 4. Each new `diff` fails the same way while temporary keys keep arriving.
# Expected: temporary values do not count (docs/ownership.md, Conditions), as before the upgrade and in a new cluster.
# --control applies the rule set after the upgrade instead of before it.
import json

from lib.upgrade import IS_CONTROL, SetupError, run_reproducer


def try_reviewed_apply(cluster, attempt):
    index = json.loads(cluster.run_epilog("diff", "--prefix", "block/", "next.txt", "--json", quiet=True, check=False).stdout)["index"]
    cluster.run_epilog("put", f"block/203.0.113.{attempt}", "incident", "--ttl", "1h")
    return cluster.run_epilog("apply", "--prefix", "block/", "next.txt", "--if-unchanged-since", index, check=False).returncode


def find_violation(cluster):
    cluster.write_file("first.txt", "192.0.2.1\n192.0.2.2\n")
    if not IS_CONTROL:
        cluster.run_epilog("apply", "--prefix", "block/", "first.txt")
        cluster.write_file("next.txt", "192.0.2.1\n192.0.2.2\n192.0.2.3\n")
        if try_reviewed_apply(cluster, 1) != 0:
            raise SetupError("the old release refuses the reviewed apply")
    cluster.upgrade_fleet()
    cluster.client_release = "new"
    if IS_CONTROL:
        cluster.run_epilog("apply", "--prefix", "block/", "first.txt")
    cluster.write_file("next.txt", "192.0.2.1\n192.0.2.2\n192.0.2.3\n192.0.2.4\n")
    exit_codes = [try_reviewed_apply(cluster, attempt) for attempt in (2, 3, 4)]
    if any(exit_codes):
        return f"apply --if-unchanged-since exited with {exit_codes} after only a temporary put, expected [0, 0, 0]"


run_reproducer(find_violation, release="old", replica_count=1)
