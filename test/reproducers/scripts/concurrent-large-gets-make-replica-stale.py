#!/usr/bin/env python3
"""--clients=128 readers get one value of --mib=8 at a replica with one core, beside the rated load. With --watch, 384 readers watch that load instead.
Neither read takes a time slice, so replication waits behind each of them in Go's run queue.
Expected: the replica reflects each commit within 3 s. --control has 2 readers, which also fill the core with gets."""
import os
import sys
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require

IS_WATCH = "--watch" in sys.argv
enter_namespace()
with create_fleet({"a": 1}, 1) as fleet:
    fleet.reserve_core("a1")
    fleet.set_regional_network(remote_delay_ms=30)
    fleet.start_nodes()
    value = "".join(f"address=10.{n % 251}.{n % 241}.1 port=443 weight=10 token={os.urandom(6).hex()};" for n in range(18000 * get_option("mib", 8)))
    require(fleet.send_request("v1", "PUT", "/v1/kv/large", value)[0] == 200, "the put failed")
    fleet.start_sampling(fleet.sites)
    fleet.set_load()
    time.sleep(3)
    client_count, start_time = 2 if IS_CONTROL else get_option("clients", 384 if IS_WATCH else 128), time.time()
    fleet.set_flood(["a1"], client_count, path="/v1/watch?prefix=rated/" if IS_WATCH else "/v1/kv/large")
    time.sleep(get_option("seconds", 18))
    print("responses a second:", fleet.summarize_flood(start_time))
    fleet.set_flood(["a1"])
    time.sleep(2)
    lag = fleet.summarize_lag(["a1"], start_time)
    report_result(lag["max"] > 3, f"with {client_count} readers, a1 was at most {lag['max']} s behind, and a small read took up to {lag['max_read_seconds']} s")
