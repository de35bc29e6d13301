#!/usr/bin/env python3
"""A follower is --round-trip-ms from two upstreams without BBR, with 5% loss, at the rated load.

Expected, up to a round trip of 200 ms: it stays within 3 s. --control uses a round trip of 20 ms."""
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require, wait_until

ONE_WAY_DELAY_MS: int = (20 if IS_CONTROL else get_option("round-trip-ms", 190)) // 2


def is_remote_path(source: str, destination: str) -> bool:
    return (source == "f1") != (destination == "f1")


enter_namespace()
with create_fleet({"a": 2}, 1) as fleet:
    fleet.add_follower("f1", "edge")
    fleet.set_network(lambda *path: ONE_WAY_DELAY_MS * is_remote_path(*path), lambda *path: 0.05 * is_remote_path(*path))
    for name in fleet.sites:
        fleet.namespaces[name].run(f"ip route replace default via 10.0.{fleet.numbers[name]}.1 congctl lock cubic")
    fleet.start_nodes()
    fleet.start_follower("f1", fleet.sites, fleet.create_token("servers", "--join", "a1"))
    require(wait_until(lambda: fleet.is_ready("f1"), 30), f"f1 is not ready: {fleet.read_log('f1')}")
    fleet.start_sampling(["f1"])
    fleet.set_load()
    start_time = time.time()
    time.sleep(get_option("seconds", 48))
    summary = fleet.summarize_lag(["f1"], start_time)
    print(fleet.read_log("f1", 8))
    report_result(summary["max"] > 3, f"{summary}; sessions: {fleet.get_metrics('f1')['epilog_upstream_sessions_total']}")
