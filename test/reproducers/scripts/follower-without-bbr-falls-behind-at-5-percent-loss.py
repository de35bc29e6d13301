#!/usr/bin/env python3
"""A follower reaches its upstream over a path with 5% loss, a round trip of 20 ms (--round-trip-ms) and no limit on its rate.
The upstream's host has only Linux's default congestion control, CUBIC. One TCP stream then carries less than the rated load, so the follower's
lag grows without bound, while a replica on the same path stays current.
Expected: the follower reflects each commit within 3 s.
--control leaves BBR available to the upstream, which needs a kernel that has it."""
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require, wait_until

enter_namespace()
with create_fleet({"a": 2}, 1) as fleet:
    fleet.add_follower("f1", "a")
    fleet.set_regional_network(loss=0.05, remote_delay_ms=30, local_delay_ms=get_option("round-trip-ms", 20) // 2)
    if not IS_CONTROL:
        for name in fleet.sites:
            fleet.namespaces[name].run(f"ip route replace default via 10.0.{fleet.numbers[name]}.1 congctl lock cubic")
    fleet.start_nodes()
    fleet.start_follower("f1", fleet.sites, fleet.create_token("servers", "--join", "a1"))
    require(wait_until(lambda: fleet.is_ready("f1"), 30), f"f1 is not ready: {fleet.read_log('f1')}")
    fleet.start_sampling([*fleet.sites, "f1"])
    fleet.set_load()
    start_time = time.time()
    time.sleep(get_option("seconds", 40))
    follower = fleet.summarize_lag(["f1"], start_time)
    print("follower:", follower, "\nreplicas:", fleet.summarize_lag(fleet.sites, start_time), "\nwrites:", fleet.summarize_load(start_time))
    print("log bytes a second:", round(fleet.get_metrics("a1")["epilog_gossip_log_bytes_per_second"]), "sessions:", fleet.get_metrics("f1")["epilog_upstream_sessions_total"])
    report_result(follower["max"] > 3, f"the follower was at most {follower['max']} s behind, and {fleet.samples['f1'][-1].lag:.1f} s at the end")
