#!/usr/bin/env python3
# One Redis client has stopped reading its replies. A reload of the node then holds every other client's request for 3 s.
# Expected: another client's read takes under 2 s. --control has no stalled client.
import signal
import time

from lib.upgrade import IS_CONTROL, require_condition, run_reproducer


def check_delay(cluster):
    cluster.put_value("large", "x" * 1_000_000)
    stalled, other = cluster.connect_redis("replica-1"), cluster.connect_redis("replica-1")
    require_condition(lambda: stalled.call("EXISTS", "large") == 1, 10, "the large value")
    if not IS_CONTROL:
        stalled.socket.sendall(stalled.encode_command("GET", "large") * 50)
    time.sleep(0.5)
    cluster.processes["replica-1"].send_signal(signal.SIGHUP)
    deadline, longest_delay = time.monotonic() + 5, 0
    while (start_time := time.monotonic()) < deadline:
        other.call("EXISTS", "large")
        longest_delay = max(longest_delay, time.monotonic() - start_time)
        time.sleep(0.02)
    if longest_delay > 2:
        return f"another client's read took {longest_delay:.1f} s"


run_reproducer(check_delay, voter_count=1, replica_count=1)
