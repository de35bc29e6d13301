#!/usr/bin/env python3
# An upgrade of nginx's binary (SIGUSR2) is abandoned with SIGQUIT, and the prefix then does not change. Later the node
# stops and nginx reloads. Expected: the cache serves until max_staleness has passed since the node stopped.
# --control leaves out the upgrade. REPRO_LUA_CHECKOUT selects another checkout's lua/ directory.
import contextlib
import os
import shutil
import signal
import subprocess
import time

from lib.proxies import CHECKOUT, IS_CONTROL, Cluster, get_proxy_body, get_proxy_status, require_condition, run_reproducer

MAX_STALENESS_SECONDS = 12


def read_master_id(cluster: Cluster) -> int:
    with contextlib.suppress(OSError, ValueError):
        return int(cluster.read_file("nginx.pid"))
    return 0


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_lua_nginx("replica-1", f"max_staleness = {MAX_STALENESS_SECONDS},")
    cluster.stop_process("nginx", signal.SIGTERM)
    # nginx ignores SIGUSR2 unless it is a daemon.
    configuration = cluster.read_file("nginx.conf").replace("daemon off;", "")
    cluster.write_file("nginx.conf", configuration.replace(str(CHECKOUT), os.environ.get("REPRO_LUA_CHECKOUT", str(CHECKOUT))))
    subprocess.run([str(shutil.which("nginx")), "-p", cluster.directory, "-e", "error.log", "-c", "nginx.conf"], check=True)
    master_ids = [require_condition(lambda: read_master_id(cluster), 10, "nginx writes nginx.pid")]
    try:
        require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
        time.sleep(1)
        if not IS_CONTROL:
            os.kill(master_ids[0], signal.SIGUSR2)
            require_condition(lambda: read_master_id(cluster) not in (0, master_ids[0]), 10, "a new master starts")
            master_ids.append(read_master_id(cluster))
            time.sleep(2)
            os.kill(master_ids[1], signal.SIGQUIT)
            require_condition(lambda: read_master_id(cluster) == master_ids[0], 10, "the new master exits")
            master_ids.pop()
        time.sleep(MAX_STALENESS_SECONDS + 2)
        require_condition(lambda: get_proxy_body() == "pool-a", 1, "nginx is fresh before the reload")
        cluster.deployment.kill_node("replica-1")
        os.kill(master_ids[0], signal.SIGHUP)
        time.sleep(2)
        statuses = [get_proxy_status("127.0.0.1") for _ in range(5)]
        print(*[line[:260] for line in cluster.read_file("error.log").splitlines() if "s old" in line][-1:])
        return f"2 s after the node stopped, requests get {statuses}" if set(statuses) != {200} else None
    finally:
        for master_id in master_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(master_id, signal.SIGTERM)
        time.sleep(0.5)


run_reproducer(find_violation)
