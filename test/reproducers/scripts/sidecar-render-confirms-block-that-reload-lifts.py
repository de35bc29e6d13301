#!/usr/bin/env python3
# As haproxy-reload-lifts-confirmed-block, with render in its own PID namespace, as in a sidecar container by default.
# Expected: once --wait has passed, every request of that address gets 403. --control shares HAProxy's PID namespace.
import signal
import time

from lib.proxies import IS_CONTROL, get_proxy_status, run_reproducer


def find_violation(cluster):
    cluster.import_addresses("block/", 50_000)
    # The rest of the configuration, here a large static map, makes HAProxy load for over a second.
    cluster.write_file("static.map", "".join(f"::ffff:11.{i >> 16}.{i >> 8 & 255}.{i & 255}/128 1\n" for i in range(1_500_000)))
    if not IS_CONTROL:
        wrapper = cluster.directory / cluster.write_file("sidecar", f'#!/bin/sh\nexec unshare --pid --fork --mount-proc {cluster.binary} "$@"\n')
        wrapper.chmod(0o755)
        cluster.binary = wrapper
    cluster.start_block_recipe(rules=cluster.BLOCK_RULE + "\n    http-request set-var(txn.region) src,map_ip(DIRECTORY/static.map)")
    cluster.run_epilog("put", "block/192.0.2.1", "1", "--wait")
    for attempt in range(1, 3):
        address = f"127.0.1.{attempt}"
        time.sleep(2)
        cluster.processes["haproxy"].send_signal(signal.SIGUSR2)
        time.sleep(0.3)
        if cluster.run_epilog("put", f"block/{address}", "abuse", "--ttl", "1h", "--wait", check=False).returncode != 0:
            continue
        start, admitted_times = time.monotonic(), []
        while time.monotonic() - start < 8:
            if get_proxy_status(address) == 200:
                admitted_times.append(time.monotonic() - start)
            time.sleep(0.005)
        if admitted_times:
            return (f"HAProxy admitted {len(admitted_times)} requests of {address}, from {admitted_times[0]:.2f} to "
                    f"{admitted_times[-1]:.2f} s after --wait had confirmed its block")


run_reproducer(find_violation)
