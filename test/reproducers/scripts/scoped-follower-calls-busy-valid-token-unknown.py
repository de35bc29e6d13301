#!/usr/bin/env python3
"""A connected scoped follower still answers a valid token with `unauthenticated` above 20 requests per second, which ends failover.

Expected (followers.md): `not_stored` unless it cannot ask its upstream. With --control the requests run 0.2 s apart.
"""

import collections
import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.put_value("catalog/1", "one")
    cluster.add_follower_site("shop", "routes/")
    reader = cluster.create_token("reader", "--read", "catalog/")
    cluster.start_follower("edge", cluster.create_token("servers", "--join", "shop"), "replica-1")

    def count_statuses():
        statuses = collections.Counter()
        for _ in range(30 if IS_CONTROL else 500):
            time.sleep(0.2 if IS_CONTROL else 0.01)
            statuses[cluster.send_request("edge", "GET", "/v1/kv/catalog/1", token=reader).status] += 1
        return statuses

    statuses = count_statuses()
    print("HTTP statuses:", dict(statuses))
    if statuses[401]:
        return f"{statuses[401]} of {statuses.total()} requests with a valid token got 401"


run_reproducer(find_violation, voter_count=1, replica_count=1)
