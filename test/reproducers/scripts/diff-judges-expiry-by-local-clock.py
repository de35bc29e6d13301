#!/usr/bin/env python3
# The input has an entry that expires in an hour. On a host whose clock is 2 h fast, `diff` does not list it, and `apply` adds it.
# Expected: both count the same keys. --control leaves the clock right.
import json
import re
import time

from lib.clock import build_movable_clock, set_clock_offset
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.deployment.binary = build_movable_clock(cluster.directory)  # The voter keeps running the ordinary binary.
    set_clock_offset(cluster.directory, 0 if IS_CONTROL else 7200)
    expires_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
    entries = [{"key": "block/192.0.2.1", "value": "1"}, {"key": "block/192.0.2.2", "value": "1", "expires_at": expires_at}]
    path = cluster.write_file("feed.jsonl", "".join(json.dumps(entry) + "\n" for entry in entries))
    results = [cluster.run_epilog(command, "--prefix", "block/", path, check=False) for command in ("diff", "apply")]
    counts = [re.search(r"(\d+) added", result.stdout + result.stderr)[1] for result in results]
    if counts[0] != counts[1]:
        return f"diff counts {counts[0]} added keys, and apply {counts[1]}"


run_reproducer(find_violation, voter_count=1, replica_count=0)
