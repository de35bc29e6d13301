#!/usr/bin/env python3
# A feed has 3,000 names with a space, which a new server omits. An unrelated import then delays the next block.
# Expected: the block is in the file within 3 s, as with 40c47cac. --control replaces the spaces.
import json
import time

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, run_reproducer

SEPARATOR = "-" if IS_CONTROL else " "


def import_keys(cluster, keys):
    cluster.write_file("feed.json", json.dumps(dict.fromkeys(keys, "deny")))
    cluster.run_epilog("import", "--prefix", "agents/", "feed.json")


def find_violation(cluster):
    import_keys(cluster, ["first", *(f"Bad{SEPARATOR}Bot/{i}.0" for i in range(3000))])
    cluster.start_render("--prefix", "agents/", "--format", "haproxy-map", "--output", "agents.map")
    assert wait_until(lambda: (cluster.directory / "agents.map").exists(), 30)
    import_keys(cluster, [f"crawler-{i}.test" for i in range(50_000)])
    cluster.run_epilog("put", "agents/urgent", "deny")
    start_time = time.time()
    is_installed = wait_until(lambda: "urgent" in cluster.read_file("agents.map"), 60)
    print(f"installed: {bool(is_installed)} after {time.time() - start_time:.1f} s")
    if time.time() - start_time > 5:
        return f"the block waited {time.time() - start_time:.1f} s"


run_reproducer(find_violation)
