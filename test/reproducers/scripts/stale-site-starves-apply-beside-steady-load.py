#!/usr/bin/env python3
"""One site that a steady load of random values leaves behind makes another team's `apply` crawl, for as long as that load lasts.

Site a1 has the link for JSON. It falls ever further behind, and raises the alarm of the guaranteed rate.
Expected: after a few seconds the leader no longer waits for it, and an apply of --keys JSON values commits, as at 40c47cac.
--control makes the steady load JSON."""
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option

KEY_COUNT, LINK_MBIT = get_option("keys", 10_000), get_option("link-mbit", 10)

enter_namespace()
with create_fleet({"a": 2}, 1) as fleet:
    fleet.set_regional_network(remote_delay_ms=20)
    fleet.limit_link("a1", LINK_MBIT)
    fleet.start_nodes(names=["v1", "a2"])
    fleet.start_nodes("--uplink-mbit", str(LINK_MBIT), names=["a1"])
    fleet.start_sampling(fleet.sites)
    token = fleet.create_token("routes", "--own", "routes/")
    fleet.write_rule_file("routes.jsonl", KEY_COUNT, "routes/")
    fleet.set_load(get_option("rate", 1650), is_random=not IS_CONTROL)
    time.sleep(20)
    fleet.print_client("a2", "status", length=900)
    start_time = time.time()
    result = fleet.print_client("a2", "apply", "--prefix", "routes/", "routes.jsonl", "--keys=full", "--yes", "--json", "--token", token, length=900)
    print(fleet.summarize_load(start_time), "a1:", fleet.summarize_lag(["a1"], start_time)["max"])
    report_result(result.returncode != 0 or result.seconds > 30, f"the apply of {KEY_COUNT} keys exited with code {result.returncode} after {result.seconds} s")
