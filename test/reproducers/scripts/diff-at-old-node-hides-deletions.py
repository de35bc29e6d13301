#!/usr/bin/env python3
# During the upgrade from 2d8a7d4, the new `epilog diff` at a node that is still old takes every expiring entry for another
# writer's key. It exits with 0 and lists no deletion, and the same `apply` then deletes those entries.
# Expected: the counts of `apply`, or a refusal that says that the node runs an older release.
# --control asks an upgraded site instead.
import json

from lib.upgrade import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.write_file("first.txt", "".join(f"192.0.2.{i}\n" for i in range(1, 11)))
    cluster.write_file("next.txt", "".join(f"192.0.2.{i}\n" for i in range(1, 7)))
    cluster.run_epilog("apply", "--prefix", "block/", "first.txt", "--ttl", "24h", "--wait")
    cluster.restart_node("replica-1", "new")
    arguments = ["--prefix", "block/", "next.txt", "--ttl", "24h", "--json"]
    node = "replica-1" if IS_CONTROL else "voter-1"
    result = cluster.run_epilog("diff", *arguments, release="new", nodes=node, check=False, quiet=True)
    if result.returncode != 0:
        print(result.stderr)
        return None
    def count_deleted(output):
        record = json.loads(output)
        return record.get("summary", record)["deleted"]
    previewed_count = count_deleted(result.stdout)
    deleted_count = count_deleted(cluster.run_epilog("apply", *arguments, release="new", nodes=node).stdout)
    if previewed_count != deleted_count:
        return f"diff reported {previewed_count} deletions, and apply deleted {deleted_count} keys"


run_reproducer(find_violation, release="old", replica_count=1)
