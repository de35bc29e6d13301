#!/usr/bin/env python3
"""A scoped follower stays with a degraded upstream during a value over 128 KiB, although its second upstream is healthy.

The link to the first upstream falls to 50 KiB/s. A value of 1 MiB and a small rule are then written.
Expected: the follower moves to the second upstream within seconds, as 40c47cac does. With --control the follower is not scoped.
"""

import os
import time

from lib.followers import IS_CONTROL, SetupError, SlowLink, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    cluster.add_follower_site("ship", *([] if IS_CONTROL else ["routes/"]))
    token = cluster.create_token("ship-servers", "--join", "ship")
    link = SlowLink(cluster, "link-1", "replica-1", 100 << 20)
    cluster.start_follower("bridge", token, "link-1,replica-2")
    time.sleep(4)
    link.bytes_per_second = 50 << 10
    if cluster.send_request("voter-1", "PUT", "/v1/kv/routes/blob", os.urandom(1 << 20)).status != 200:
        raise SetupError("the put of routes/blob failed")
    index, start_time = cluster.put_value("routes/api", "pool-b"), time.monotonic()
    wait_until(lambda: cluster.get_status("bridge").get("applied_index", 0) >= index, 70)
    delay = time.monotonic() - start_time
    print("\n".join(line for line in cluster.read_log("bridge").splitlines() if "following an upstream" in line))
    print(f"routes/api arrived after {delay:.1f} s")
    if delay > 10:
        return f"the follower was {delay:.0f} s behind, while its second upstream was current"


run_reproducer(find_violation, voter_count=1)
