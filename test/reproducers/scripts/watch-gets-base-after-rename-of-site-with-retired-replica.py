#!/usr/bin/env python3
"""After a site that once retired a replica is renamed, a running watch silently misses the site's overrides.

Expected: the watch gets the override, or ends with `not_stored`. With --control the other replica was never in the site.
"""

import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    for name in ["replica-2"] if IS_CONTROL else ["replica-1", "replica-2"]:
        cluster.run_epilog("site", "label", name, "site=fra")
    cluster.run_epilog("site", "retire", "replica-1", "--yes")
    watch = cluster.start_process("watch", cluster.deployment.binary, "watch", "routes/", environment=cluster.build_environment("replica-2"))
    time.sleep(2)
    cluster.run_epilog("site", "label", "replica-2", "site=frankfurt")
    cluster.run_epilog("override", "put", "routes/api", "own", "--only", "site=frankfurt", "--wait")
    cluster.put_value("routes/api", "base")
    time.sleep(4)
    output = cluster.read_log("watch")
    print(output)
    if watch.poll() is None and "own" not in output:
        return f"replica-2 serves 'own', but its watch continues with: {output.strip()!r}"


run_reproducer(find_violation, voter_count=1)
