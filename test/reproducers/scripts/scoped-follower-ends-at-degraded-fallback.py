#!/usr/bin/env python3
"""During a large value a scoped follower leaves its good upstream for a degraded fallback, and then stays there for minutes.

The 12 MiB take 3 s from link-1, and 82 s from link-2. Expected: it returns to link-1 and has the value within
TIMEOUT, as at 40c47cac. With --control both links have the rate of link-1.
"""

import os
import time

from lib.followers import IS_CONTROL, SetupError, SlowLink, run_reproducer
from lib.namespace_cluster import wait_until

VALUE_BYTES, GOOD_BYTES_PER_SECOND, DEGRADED_BYTES_PER_SECOND, TIMEOUT = 12 << 20, 4 << 20, 150 << 10, 40


def find_violation(cluster):
    cluster.add_follower_site("ship", "routes/")
    token = cluster.create_token("ship-servers", "--join", "ship")
    SlowLink(cluster, "link-1", "replica-1", GOOD_BYTES_PER_SECOND)
    SlowLink(cluster, "link-2", "replica-2", GOOD_BYTES_PER_SECOND if IS_CONTROL else DEGRADED_BYTES_PER_SECOND)
    cluster.start_follower("bridge", token, "link-1,link-2")
    time.sleep(3)
    response = cluster.send_request("voter-1", "PUT", "/v1/kv/routes/blob", os.urandom(VALUE_BYTES), timeout=60)
    if response.status != 200:
        raise SetupError(f"the put returned {response.status}: {response.body}")
    index, start_time = cluster.put_value("routes/api", "pool-b"), time.monotonic()
    has_index = wait_until(lambda: time.sleep(0.2) or cluster.get_status("bridge").get("applied_index", 0) >= index, TIMEOUT)
    print("\n".join(line for line in cluster.read_log("bridge").splitlines() if "following an upstream" in line))
    print(f"has the commit: {bool(has_index)}, after {time.monotonic() - start_time:.1f} s")
    if not has_index:
        return f"the follower lacks the commit after {TIMEOUT} s, although link-1 delivers it in 3 s"


run_reproducer(find_violation, voter_count=1)
