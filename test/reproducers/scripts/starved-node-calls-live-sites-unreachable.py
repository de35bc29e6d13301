#!/usr/bin/env python3
"""A replica with a CPU quota (--cores) is asked for the status of a healthy fleet.
Expected: it answers late or fails, but calls no site unreachable. --control leaves out the quota."""
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option

enter_namespace()
with create_fleet({"a": 2, "b": 24}, 1) as fleet:
    fleet.start_nodes()
    fleet.set_load(get_option("rate", 300))
    if not IS_CONTROL:
        fleet.limit_cpu("a1", get_option("cores", 0.01))
    counts = []
    for _ in range(5):
        time.sleep(3)
        result = fleet.run_client("a1", "status")
        counts.append(sum(line.split()[3:4] == ["unreachable"] for line in result.stdout.splitlines()))
        print(f"exit {result.returncode} after {result.seconds} s: {result.output[-200:]}")
    report_result(any(counts), f"sites that each status called unreachable: {counts}")
