#!/usr/bin/env python3
# nginx follows 200,000 keys and reloads. A block is put with --wait at the same moment, and the wait passes.
# Expected: the next request from that address gets 403. --control puts the block 3 s after the reload.
# REPRO_LUA_CHECKOUT selects another checkout's lua/ directory.
import os
import signal
import time

from lib.proxies import CHECKOUT, IS_CONTROL, Cluster, get_proxy_body, get_proxy_status, require_condition, run_reproducer

ROUND_COUNT = 8


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.import_addresses("edge/block/", 200_000)
    cluster.start_lua_nginx("replica-1")
    cluster.stop_process("nginx", signal.SIGTERM)
    checkout = os.environ.get("REPRO_LUA_CHECKOUT", str(CHECKOUT))
    cluster.write_file("nginx.conf", cluster.read_file("nginx.conf").replace(str(CHECKOUT), checkout))
    cluster.start_process("nginx", "nginx", "-p", cluster.directory, "-e", "error.log", "-c", "nginx.conf")
    require_condition(lambda: get_proxy_body() == "pool-a", 20, "nginx serves pool-a")
    admitted_count = 0
    for number in range(1, ROUND_COUNT + 1):
        address = f"127.0.1.{number}"
        time.sleep(2.5)
        cluster.processes["nginx"].send_signal(signal.SIGHUP)
        time.sleep(3 if IS_CONTROL else 0.01 * (number % 4))
        start_time = time.monotonic()
        cluster.run_epilog("put", f"edge/block/{address}", "abuse", "--wait", quiet=True)
        wait_seconds = time.monotonic() - start_time
        status = get_proxy_status(address)
        answer_seconds = time.monotonic() - start_time
        print(f"wait passed at {wait_seconds:.2f} s, status {status} at {answer_seconds:.2f} s")
        admitted_count += status == 200
    return f"{admitted_count} of {ROUND_COUNT} confirmed blocks were admitted" if admitted_count else None


run_reproducer(find_violation)
