#!/usr/bin/env python3
"""An incident's temporary block of an address that an expiring feed lists aborts every staged apply of that feed.

The feed's value for that address does not change: only its ttl is renewed. Under --require-stages there is no other way
to publish, so the feed's entries expire while the block lasts.
Expected: the stage passes, as with 40c47cac. --control blocks an address that the feed does not list.
"""
import time

from lib.rollouts import read_value
from lib.rules import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("site", "label", "site-1", "ring=canary")
    feed = {"192.0.2.1": "1", "192.0.2.2": "1"}
    cluster.apply_mapping("block/", feed, "--ttl", "8s")
    expiry_time = time.monotonic() + 8
    cluster.run_epilog("guard", "set", "--prefix", "block/", "--require-stages", "ring=canary:1s")
    cluster.run_epilog("put", f"block/192.0.2.{9 if IS_CONTROL else 1}", "incident", "--ttl", "24h")
    staged = cluster.apply_mapping("block/", feed, "--ttl", "1h", "--stages", "ring=canary:1s", check=False)
    if staged.returncode != 0:
        cluster.apply_mapping("block/", feed, "--ttl", "1h", check=False)
    time.sleep(max(0, expiry_time + 1 - time.monotonic()))
    if read_value(cluster, "site-2", "block/192.0.2.2") is None:
        return f"the renewal of the unchanged feed exited with {staged.returncode}, and its other blocks have expired"
    return None


run_reproducer(find_violation, site_count=2)
