#!/usr/bin/env python3
"""An `apply` of 100 MB has sent half of its data to sites with links of 25 Mbit/s when the leader is killed.
Every node discards those fragments, and the new leader sends all of them again.
Expected: the new leader continues, so that a site receives about one copy.
The first apply is the baseline. --control omits the kill."""
import threading

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, require, wait_until

enter_namespace()
with create_fleet({"a": 2}, 3) as fleet:
    fleet.set_regional_network(remote_delay_ms=30)
    for site in fleet.sites:
        fleet.limit_link(site, 25)
    fleet.start_nodes()
    fleet.write_rule_file("rules.jsonl", 143000)
    leader = fleet.find_leader()
    successor = next(name for name in fleet.voters if name != leader)
    progress = {}

    def get_log_megabytes():
        return round(fleet.get_status("a1")["counters"]["log_bytes_applied"] / 1e6, 1)

    def kill_leader():
        def is_half_staged():
            admission = fleet.get_status(leader).get("admission", {})
            return admission.get("staged_bytes", 0) > 0.5 * admission.get("staging_bytes", 1)

        if wait_until(is_half_staged, 100):
            progress["is_half_staged"] = True
            if not IS_CONTROL:
                fleet.stop_node(leader)

    def apply_rules(prefix):
        megabytes = get_log_megabytes()
        result = fleet.run_client(successor, "apply", "--prefix", prefix, "rules.jsonl", "--keys=relative", "--yes", "--wait")
        return result, round(get_log_megabytes() - megabytes, 1)

    baseline, baseline_megabytes = apply_rules("first/")
    require(baseline.returncode == 0, f"the first apply failed: {baseline.output[-300:]}")
    threading.Thread(target=kill_leader, daemon=True).start()
    result, megabytes = apply_rules("second/")
    require(progress, f"the staging was not observed: {result.output[-300:]}")
    print("leaderships:", fleet.list_leadership_ends())
    report_result(result.returncode != 0 or megabytes > 1.3 * baseline_megabytes,
                  f"apply exited with code {result.returncode} after {result.seconds} s and {megabytes} MB of log; "
                  f"the baseline took {baseline.seconds} s and {baseline_megabytes} MB")
