#!/usr/bin/env python3
"""Over Redis, a scoped follower passes on a SET outside its scope, but refuses its DEL, and answers an HSET with `outcome_unknown`.

Expected (CHANGELOG.md, "passes on a permitted write outside its scope"): all three succeed. With --control they go to the replica.
"""

import socket

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.add_follower_site("shop", "routes/")
    writer = cluster.create_token("writer", "--write", "routes/", "--write", "block/")
    cluster.start_follower("edge", cluster.create_token("servers", "--join", "shop"), "replica-1")
    connection = socket.create_connection(("127.0.0.1", cluster.get_redis_port("replica-1" if IS_CONTROL else "edge")), timeout=20)
    reader, failures = connection.makefile("rb"), []
    for command in (f"AUTH {writer}", "SET block/a 1", "DEL block/a", "HSET block/hash field 1"):
        connection.sendall(f"{command}\r\n".encode())
        if (reply := reader.readline().decode().strip()).startswith("-"):
            failures.append(f"{command}: {reply}")
    return "\n".join(failures)


run_reproducer(find_violation, voter_count=1, replica_count=1)
