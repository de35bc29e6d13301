#!/usr/bin/env python3
"""A watch with `Epilog-Site: ?` continues with the previous site after its follower has moved to another.

The Lua module and a new Go client send that header. The follower starts with an administrator's token and then gets a join
token of another site. Expected: the watch ends with `compacted`, as at 40c47cac. With --control the watch has no such header.
"""

import http.client
import threading
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    cluster.run_epilog("override", "put", "routes/api", "old-2", "--only", "site=replica-2")
    token = cluster.create_token("servers-2", "--join", "replica-2")
    cluster.start_follower("edge", cluster.admin_token, "replica-1")
    connection = http.client.HTTPConnection(cluster.get_endpoint("edge"))
    connection.request("GET", "/v1/watch?prefix=routes/",
                       headers={"Authorization": f"Bearer {cluster.admin_token}", **({} if IS_CONTROL else {"Epilog-Site": "?"})})
    response, lines = connection.getresponse(), []
    threading.Thread(target=lambda: [lines.append(line.decode()) for line in response], daemon=True).start()
    cluster.write_file("edge.token", token)
    time.sleep(1)
    cluster.deployment.kill_node("replica-1")  # 40c47cac takes the new site only with a new stream.
    cluster.deployment.start_node("replica-1")
    if not wait_until(lambda: cluster.send_request("edge", "GET", "/v1/kv/routes/api").body == "old-2", 20):
        raise SetupError("the follower has not moved to site replica-2")
    time.sleep(2)
    for number in (1, 2):
        cluster.run_epilog("override", "put", "routes/api", f"new-{number}", "--only", f"site=replica-{number}")
    time.sleep(2)
    events = [line.strip() for line in lines if '"ops"' in line or '"error"' in line]
    print(*events, sep="\n")
    if not any("compacted" in event or "new-2" in event for event in events):
        return f"the follower serves site replica-2, but its watch continues with site replica-1: {events}"


run_reproducer(find_violation, voter_count=1)
