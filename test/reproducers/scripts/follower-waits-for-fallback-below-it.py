#!/usr/bin/env python3
"""A follower whose fallback takes its log from it is over 3 s behind when its replica dies, although the chain's end has another replica.

Server 1 follows replica-1, each later one its predecessor, and each lists its successor as its fallback; the last lists replica-2.
Expected: every server stays within 3 s. With --control each lists replica-2 as its fallback.
"""

import sys
import threading
import time

from lib.followers import IS_CONTROL, run_reproducer

SERVER_COUNT = next((int(argument.split("=")[1]) for argument in sys.argv if argument.startswith("--servers=")), 3)


def find_violation(cluster):
    token = cluster.create_token("servers", "--join", "replica-1")
    names = [f"edge-{number}" for number in range(1, SERVER_COUNT + 1)]
    chain = ["replica-1", *names, "replica-2"]
    for name in names:
        cluster.allocate_port(name)
    for index, name in enumerate(names, 1):
        cluster.start_follower(name, token, f"{chain[index - 1]},{'replica-2' if IS_CONTROL else chain[index + 1]}")
    time.sleep(6)
    cluster.deployment.kill_node("replica-1")
    time.sleep(0.05)
    index, start_time, delays = cluster.put_value("routes/api", "new"), time.monotonic(), {}

    def measure_delay(name):
        cluster.send_request(name, "GET", f"/v1/kv/routes/api?min_index={index}&timeout=15s")
        delays[name] = round(time.monotonic() - start_time, 2)

    threads = [threading.Thread(target=measure_delay, args=(name,)) for name in names]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print("seconds until each server has the commit:", delays)
    if max(delays.values()) > 3:
        return f"a server had the commit only after {max(delays.values())} s"


run_reproducer(find_violation, voter_count=1)
