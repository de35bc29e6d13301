#!/usr/bin/env python3
"""At the rated load, the uplink of one of eight sites narrows to --kbit with a queue of --queue-seconds. Its downlink is unchanged.

Expected: the site stays within 3 s. --control gives the same narrow uplink a queue of 1 s."""
import subprocess
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require

KBIT: int = get_option("kbit", 48)
QUEUE_SECONDS: int = 1 if IS_CONTROL else get_option("queue-seconds", 60)

enter_namespace()
with create_fleet({"a": 8}, get_option("voters", 1)) as fleet:
    fleet.set_regional_network(remote_delay_ms=20)
    fleet.start_nodes()
    fleet.start_sampling(fleet.sites)
    fleet.set_load()
    time.sleep(6)
    require(fleet.summarize_lag(fleet.sites, time.time() - 3)["max"] < 1.5, "the sites do not carry the rated load")
    fleet.namespaces["a1"].run(f"tc qdisc replace dev wan root tbf rate {KBIT}kbit burst 3k latency {QUEUE_SECONDS}s")
    start_time = time.time()
    for period in range(get_option("periods", 12)):
        period_start_time = time.time()
        time.sleep(4)
        summary = fleet.summarize_lag(["a1"], period_start_time)
        statistics = subprocess.check_output([*fleet.namespaces["a1"].prefix, "tc", "-s", "qdisc", "show", "dev", "wan"], text=True)
        print(f"{4 * period + 4} s: lag {summary['max']} s, staleness {summary['max_staleness']} s, queue {statistics.split('backlog')[1].split()[0]}")
    summary = fleet.summarize_lag(["a1"], start_time)
    report_result(summary["max"] > 3, f"a1: {summary}")
