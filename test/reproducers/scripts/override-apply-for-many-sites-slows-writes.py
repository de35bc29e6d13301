#!/usr/bin/env python3
# Each of 300 sites has an `override apply` of two keys under routes/. Writers then put other keys under routes/.
# Expected: the leader accepts the guaranteed 3,300 changes/s. --control overrides under limits/.
import os
import time

from lib.followers import IS_CONTROL, run_reproducer
from lib.protocols import RespConnection, encode_command

SITE_COUNT = int(os.environ.get("SITE_COUNT", 300))


def measure_rate(cluster, prefix):
    """Returns the puts per second of 32 connections, each with one put in flight."""
    address = f"127.0.0.1:{cluster.get_redis_port('voter-1')}"
    connections = [RespConnection(address, cluster.admin_token) for _ in range(32)]
    start_time, sent_count, accepted_count = time.monotonic(), 0, 0
    while time.monotonic() - start_time < 3:
        for connection in connections:
            sent_count += 1
            connection.socket.sendall(encode_command(("SET", f"{prefix}host-{sent_count}", "1")))
        accepted_count += sum(connection.read_reply() == "+OK" for connection in connections)
    rate = accepted_count / (time.monotonic() - start_time)
    print(f"puts under {prefix}: {rate:.0f} per second; {sent_count - accepted_count} refused")
    return rate


def find_violation(cluster):
    sites = [f"site-{number}" for number in range(SITE_COUNT)]
    for site in sites:
        cluster.run_epilog("site", "add", site, "--follower", "--yes", quiet=True)
    input_name = cluster.write_file("local.json", '{"origin": "local", "fallback": "local"}')
    for start in range(0, SITE_COUNT, 100):
        selectors = [f"--only=site={site}" for site in sites[start:start + 100]]
        cluster.run_epilog("override", "apply", "--prefix", "limits/" if IS_CONTROL else "routes/", input_name, *selectors, quiet=True)
    other_rate, rate = measure_rate(cluster, "other/"), measure_rate(cluster, "routes/")
    if rate < other_rate / 2:
        return f"puts of keys without an override reach {rate:.0f} per second under routes/, and {other_rate:.0f} elsewhere"


run_reproducer(find_violation, voter_count=1, replica_count=0)
