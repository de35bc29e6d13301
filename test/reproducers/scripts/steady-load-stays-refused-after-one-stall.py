#!/usr/bin/env python3
"""A steady load within the guaranteed rate is refused for good after one short stall, while one site has the link for JSON.

The values are random. The leader accepts all of them until its process is paused once, for --stall-ms.
Expected: the load is accepted again as soon as the writes that queued during the pause have been answered.
--control leaves out the pause. --json writes JSON, and --rule-set writes under a versioned prefix."""
import signal
import sys
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require

RATE, STALL_MS = get_option("rate", 2500), get_option("stall-ms", 1200)

enter_namespace()
with create_fleet({"a": 2}, 1) as fleet:
    fleet.set_regional_network(remote_delay_ms=20)
    link_mbit = get_option("link-mbit", 10)
    fleet.limit_link("a1", link_mbit)
    fleet.start_nodes(names=["v1", "a2"])
    fleet.start_nodes("--uplink-mbit", str(link_mbit), names=["a1"])
    fleet.start_sampling(fleet.sites)
    if "--rule-set" in sys.argv:
        (fleet.directory / "rules.jsonl").write_text('{"key":"rated/first","value":"1"}\n')
        result = fleet.run_client("v1", "apply", "--prefix", "rated/", "rules.jsonl", "--keys=full", "--yes")
        require(result.returncode == 0, f"the apply failed: {result.output}")
    fleet.set_load(RATE, is_random="--json" not in sys.argv, batch_size=get_option("batch-size", 5), key_count=get_option("key-count", 20011),
                   nodes=[get_option("node", "v1")])
    summaries = []
    for period in range(get_option("periods", 7)):
        if period == 1 and not IS_CONTROL:
            fleet.processes["v1"].send_signal(signal.SIGSTOP)
            time.sleep(STALL_MS / 1000)
            fleet.processes["v1"].send_signal(signal.SIGCONT)
            print(f"paused the leader for {STALL_MS} ms")
        start_time = time.time()
        time.sleep(6)
        summaries.append(fleet.summarize_load(start_time))
        print(summaries[-1], "a1:", fleet.summarize_lag(["a1"], start_time)["max"], flush=True)
    refused_counts = [summary["errors"].get("overloaded", 0) for summary in summaries]
    report_result(min(refused_counts[-3:]) > 0, f"{RATE} changes/s offered; accepted in each 6 s: {[s['changes_per_second'] for s in summaries]}")
