#!/usr/bin/env python3
"""Behind a load balancer, followers take far longer than 3 s to leave a paused replica, although the other is current.

HAProxy balances over two replicas and checks /readyz every second. One replica is paused. A follower has one poll in flight
for each address, so a poll that reaches the paused replica blocks the move for 2 s, and the next one for 5 s.
Expected: each follower has the next commit within 3 s. With --control the followers list both replicas themselves.
"""

import shutil
import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until

FOLLOWER_NAMES, ROUND_COUNT = [f"server-{i}" for i in range(8)], 4


def measure_delays(cluster, index):
    start_time, delays = time.monotonic(), {}
    while len(delays) < len(FOLLOWER_NAMES) and time.monotonic() < start_time + 20:
        for name in set(FOLLOWER_NAMES) - set(delays):
            if cluster.get_status(name).get("applied_index", 0) >= index:
                delays[name] = round(time.monotonic() - start_time, 1)
        time.sleep(0.05)
    return sorted(delays.get(name, 20) for name in FOLLOWER_NAMES)


def find_violation(cluster):
    if not shutil.which("haproxy"):
        raise SetupError("haproxy is not on PATH")
    servers = "".join(f" server {name} {cluster.get_endpoint(name)} check inter 1s\n" for name in ("replica-1", "replica-2"))
    cluster.write_file("haproxy.cfg", "defaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
                       f"listen upstreams\n bind 127.0.0.1:{cluster.allocate_port('balancer')}\n balance roundrobin\n"
                       f" option httpchk GET /readyz\n{servers}")
    cluster.start_process("balancer", "haproxy", "-db", "-f", "haproxy.cfg")
    cluster.run_epilog("site", "label", "replica-2", "site=replica-1")
    token = cluster.create_token("servers", "--join", "replica-1")
    for name in FOLLOWER_NAMES:
        cluster.start_follower(name, token, "replica-1,replica-2" if IS_CONTROL else "balancer", ready_timeout=0)
    if not wait_until(lambda: all(map(cluster.is_ready, FOLLOWER_NAMES)), 30):
        raise SetupError("the followers are not ready")

    all_delays = []
    for round_number in range(ROUND_COUNT):
        time.sleep(8)
        name = f"replica-{round_number % 2 + 1}"
        cluster.deployment.processes[name].send_signal(signal.SIGSTOP)
        delays = measure_delays(cluster, cluster.put_value("routes/api", str(round_number)))
        cluster.deployment.processes[name].send_signal(signal.SIGCONT)
        print(f"{name} paused; seconds until each follower had the commit: {delays}")
        all_delays += delays
    if max(all_delays) > 3:
        return f"{sum(delay > 3 for delay in all_delays)} of {len(all_delays)} delays were over 3 s, the longest {max(all_delays)} s"


run_reproducer(find_violation)
