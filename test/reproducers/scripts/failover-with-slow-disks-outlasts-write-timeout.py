#!/usr/bin/env python3
# Each sync of every voter takes 1.2 s, and the leader is killed. Writes stop for about 18 s.
# Expected: they resume within 10 s, the default timeout of a write. --control delays the syncs by 50 ms. Needs strace.
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario


def check_failover(fleet):
    fleet.start_all()
    fleet.delay_syncs(fleet.voter_names, 50 if IS_CONTROL else 1200)
    with fleet.generate_writes("site-1", interval=0.1):
        time.sleep(10)
        fleet.kill_node(require(wait_until(fleet.find_leader, 60), "no voter leads"))
        start_time = time.monotonic()
        fleet.put_key("site-1", "after-failover", "1")
        if (gap := time.monotonic() - start_time) > 10:
            return f"the first write after the leader's failure took {gap:.1f} s"


run_scenario(check_failover, voter_count=5, site_count=1)
