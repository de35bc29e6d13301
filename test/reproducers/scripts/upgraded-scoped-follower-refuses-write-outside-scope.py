#!/usr/bin/env python3
"""A scoped follower that 40c47cac has filled still refuses a permitted write outside its scope after its upgrade.

Expected (CHANGELOG.md): the write passes through. With --control the follower starts with an empty directory.
"""

import os
import shutil

from lib.followers import IS_CONTROL, run_reproducer
from lib.namespace_cluster import wait_until
from lib.releases import build_release

NEW_BINARY = os.environ.get("NEW_BINARY") or os.environ["REPRO_BINARY"]
os.environ["NEW_BINARY"], os.environ["REPRO_BINARY"] = NEW_BINARY, build_release("40c47cac")


def find_violation(cluster):
    cluster.add_follower_site("shop", "routes/")
    blocker = cluster.create_token("blocker", "--read", "routes/", "--write", "block/")
    token = cluster.create_token("servers", "--join", "shop")
    cluster.start_follower("edge", token, "replica-1")
    cluster.stop_process("edge")
    cluster.deployment.binary = NEW_BINARY
    for name in ("replica-1", "voter-1"):
        cluster.deployment.kill_node(name)
        cluster.deployment.start_node(name)
    wait_until(lambda: cluster.deployment.try_write("replica-1"), 30)
    if IS_CONTROL:
        shutil.rmtree(cluster.directory / "edge")
    cluster.start_follower("edge", token, "replica-1")
    cluster.run_epilog("verify", check=False)
    result = cluster.run_epilog("put", "block/a", "1", nodes="edge", token=blocker, check=False)
    if result.returncode != 0:
        return f"the permitted put failed: {result.stderr.strip()}"


run_reproducer(find_violation, voter_count=1, replica_count=1)
