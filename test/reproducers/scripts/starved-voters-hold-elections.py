#!/usr/bin/env python3
"""Five voters each get 0.02 cores (--cores), their share beside 400 replicas that start on eight cores, and need several times that.
Expected: no voter is healthier than the leader, so there is no election. --control leaves out the quota."""
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option

enter_namespace()
with create_fleet({"a": 6}, 5) as fleet:
    fleet.start_nodes()
    fleet.set_load(get_option("rate", 100), batch_size=1)
    time.sleep(3)
    for name in [] if IS_CONTROL else fleet.voters:
        fleet.limit_cpu(name, get_option("cores", 0.02))
    time.sleep(get_option("seconds", 45))
    ends = fleet.list_leadership_ends()
    report_result(len(ends) > 0, f"ends of a leadership: {ends}")
