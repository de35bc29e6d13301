#!/usr/bin/env python3
"""A replica that has the memory for a transaction no longer applies it, and falls far behind on every key until a snapshot.

The replica runs in a control group of --limit-mib. One `import` of short keys is repeated, beside a put every 0.2 s.
Expected: each put is visible at the replica within 3 s, as at 40c47cac in the same control group.
--control gives the replica 2,048 MiB."""
import threading
import time

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, get_option, print_log_tail, put_key, report_result, require_client, require_setup, start_all_nodes, start_node
from lib.namespace_cluster import enter_namespace, wait_until

KEY_COUNT, LIMIT_MIB = get_option("keys", 900_000), 2048 if IS_CONTROL else get_option("limit-mib", 384)
KEY_FORMAT = "routes/host-%07d" + "x" * get_option("key-padding", 0) + ".example.com"

enter_namespace()
with create_fleet(1, 1) as deployment, create_memory_group(deployment, LIMIT_MIB) as command_prefix:
    start_node(deployment, "r1", command_prefix=command_prefix)
    start_all_nodes(deployment)
    commits, lags, is_running = [], [], True

    def measure_lag():
        while is_running:
            if index := put_key(deployment, "v1", "probe", "1"):
                commits.append((index, time.time()))
            applied_index = deployment.get_status("r1").get("applied_index", 0)
            lags.append(max((time.time() - at for index, at in commits if index > applied_index), default=0))
            time.sleep(0.2)

    require_setup("applied_index" in deployment.get_status("r1"), f"no applied_index in {deployment.get_status('r1')}")
    prober = threading.Thread(target=measure_lag, daemon=True)
    prober.start()
    max_lags = []
    for version in range(get_option("rounds", 3)):
        with open(deployment.directory / "input.jsonl", "w") as output:
            output.writelines('{"key":"%s","value":"pool-%d"}\n' % (KEY_FORMAT % number, version) for number in range(KEY_COUNT))
        lags.clear()
        require_client(deployment, "v1", "import", "input.jsonl")
        time.sleep(get_option("pause", 10))
        wait_until(lambda: lags[-1] < 1, 90)
        max_lags.append(round(max(lags), 1))
        require_setup(deployment.processes["r1"].poll() is None, "the replica was killed")
    is_running = False
    prober.join()
    print_log_tail(deployment, "r1", 5)
    report_result(max(max_lags) > 3, f"longest lag of the replica after each import: {max_lags} s")
