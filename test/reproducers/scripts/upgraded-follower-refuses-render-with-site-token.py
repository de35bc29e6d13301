#!/usr/bin/env python3
# A server's follower follows the voters, and its render has a token with --site, as render.md of 40c47cac advises.
# After the follower's upgrade it refuses the reports of the running render, and the render of a new file exits.
# Expected: waits pass and render starts, as before. --control restarts the follower with the released binary.
import os
import signal
import time

from lib.proxies import IS_CONTROL, run_reproducer
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
RENDER = ("--prefix", "routes/", "--format", "haproxy-map", "--output")


def find_violation(cluster):
    cluster.run_epilog("put", "routes/shop.test", "pool-a", "--wait")
    token = cluster.create_token("edge-1", "--read", "routes/", "--site", "replica-1")
    join_token = cluster.create_token("servers", "--join", *os.environ.get("JOIN", "replica-2").split())
    upstream = os.environ.get("UPSTREAM", "voter-1")
    new_binary, cluster.binary = cluster.binary, RELEASED_BINARY
    cluster.start_follower("server-1", join_token, upstream)
    cluster.start_render(*RENDER, "routes.map", nodes="server-1", token=token)
    time.sleep(2)
    cluster.run_epilog("put", "routes/shop.test", "pool-b", "--wait", "--timeout", "8s")
    cluster.stop_process("server-1", signal.SIGTERM)
    cluster.binary = RELEASED_BINARY if IS_CONTROL else new_binary
    cluster.start_follower("server-1", join_token, upstream)
    time.sleep(3)
    result = cluster.run_epilog("put", "routes/shop.test", "pool-c", "--wait", "--timeout", "8s", check=False)
    content = cluster.read_file("routes.map")
    second = cluster.start_render(*RENDER, "second.map", nodes="server-1", token=token, name="second")
    time.sleep(1)
    print(cluster.read_file("render.log")[-600:], cluster.read_file("second.log")[-600:])
    if result.returncode != 0 or second.poll() is not None:
        return f"--wait exited with {result.returncode} while the file is {content!r}; the exit code of a new render is {second.poll()}"


run_reproducer(find_violation, replica_count=2)
