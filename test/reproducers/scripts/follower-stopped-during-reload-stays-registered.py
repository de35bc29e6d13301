#!/usr/bin/env python3
# A follower that gets SIGTERM while a reload waits for a client exits with code 0, but does not unregister. So `--wait`
# fails for --ephemeral (5 minutes). Expected: SIGTERM unregisters it. --control leaves out the SIGHUP.
import signal
import time

from lib.upgrade import IS_CONTROL, require_condition, run_reproducer


def check_registration(cluster):
    cluster.start_follower("follower-1", cluster.create_token("servers", "--join", "replica-1"), "replica-1")
    cluster.run_epilog("put", "routes/api", "pool-a", "--wait")
    # A Redis client that has stopped reading makes the handover wait for 3 s.
    cluster.put_value("large", "x" * 1_000_000)
    connection = cluster.connect_redis("follower-1")
    require_condition(lambda: connection.call("EXISTS", "large") == 1, 10, "the large value")
    connection.socket.sendall(connection.encode_command("GET", "large") * 50)
    time.sleep(0.5)
    if not IS_CONTROL:
        cluster.processes["follower-1"].send_signal(signal.SIGHUP)
        time.sleep(1.5)
    process = cluster.processes["follower-1"]
    cluster.stop_process("follower-1")
    result = cluster.run_epilog("put", "routes/api", "pool-b", "--wait", "--timeout", "10s", check=False)
    if result.returncode != 0:
        return f"the follower exited with {process.returncode}, and put --wait exits with {result.returncode}"


run_reproducer(check_registration, voter_count=1, replica_count=1)
