#!/usr/bin/env python3
"""A site that carries a steady load of random values loses its link for a few seconds during an `apply`.

It stops counting, so the rest of the apply goes at the speed of the other sites, and it must fetch all that later.
Expected: the site is current again soon. --control leaves out the interruption."""
import signal
import threading
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require

KEY_COUNT, LINK_MBIT, STALL_MS = get_option("keys", 60_000), get_option("link-mbit", 14), get_option("stall-ms", 4000)

enter_namespace()
with create_fleet({"a": 2}, 1) as fleet:
    fleet.set_regional_network(remote_delay_ms=20)
    fleet.limit_link("a1", LINK_MBIT)
    fleet.start_nodes(names=["v1", "a2"])
    fleet.start_nodes("--uplink-mbit", str(LINK_MBIT), names=["a1"])
    fleet.start_sampling(fleet.sites)
    token = fleet.create_token("routes", "--own", "routes/")
    fleet.set_load(get_option("rate", 1650), is_random=True)
    fleet.write_rule_file("routes.jsonl", KEY_COUNT, "routes/")
    time.sleep(6)
    require(fleet.summarize_lag(["a1"], time.time() - 4)["max"] < 1.5, "a1 does not carry the steady load")
    threading.Thread(target=fleet.print_client, daemon=True,
                     args=("a2", "apply", "--prefix", "routes/", "routes.jsonl", "--keys=full", "--yes", "--token", token)).start()
    time.sleep(5)
    if not IS_CONTROL:
        fleet.processes["a1"].send_signal(signal.SIGSTOP)
        time.sleep(STALL_MS / 1000)
        fleet.processes["a1"].send_signal(signal.SIGCONT)
    lags = []
    for period in range(8):
        start_time = time.time()
        time.sleep(4)
        lags.append(fleet.summarize_lag(["a1"], start_time)["max"])
    report_result(min(lags[3:]) > 3, f"the highest lag of a1 in each 4 s: {lags}")
