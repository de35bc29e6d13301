#!/usr/bin/env python3
"""A clean stop of all voters, one after another, adds the whole outage to every `ttl`.

Three voters have round trips of 20 ms. Each gets SIGTERM after the previous one has exited, the leader first. No host
reboots and no process crashes. The second leader transfers to the last voter and exits, so that voter's first block
never commits, and no voter records its age. After the restart that block commits, and has no proof of age.
Expected (guarantees.md, The cluster's time): a stop of all voters counts toward a `ttl`.

--control stops the leader last, so no election takes place.
"""
import time

from lib.core_faults import delay_packets
from lib.fleet import IS_CONTROL, find_leader, get_value, put_key, report_result, require_setup, start_all_nodes, start_fleet, stop_node, wait_for_leader
from lib.namespace_cluster import enter_namespace, wait_until

TTL_SECONDS, OUTAGE_SECONDS, MAX_ATTEMPT_COUNT = 5, 5, 2 if IS_CONTROL else 8

enter_namespace()
delay_packets(20)
with start_fleet(3, 0) as deployment:
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        key = f"block/192.0.2.{attempt}"
        leader = wait_for_leader(deployment)
        require_setup(put_key(deployment, leader, key, "deny", f"?ttl={TTL_SECONDS}s"), "the put failed")
        start_time = time.monotonic()
        while deployment.processes:
            leader = find_leader(deployment)
            stop_node(deployment, min(deployment.processes, key=lambda name: (name == leader) == IS_CONTROL))
            time.sleep(0.3)
        time.sleep(OUTAGE_SECONDS)
        start_all_nodes(deployment)
        resume_time = time.monotonic()
        require_setup(wait_until(lambda: get_value(deployment, "v1", key, "?consistency=linearizable") is None, 20), "the key never ended")
        delay = time.monotonic() - resume_time
        print(f"attempt {attempt}: writes resumed {resume_time - start_time:.1f} s after a put with a ttl of {TTL_SECONDS} s; the key ended {delay:.1f} s later")
        if delay > 1.5:
            report_result(True, "the outage did not count toward the ttl")
    report_result(False, "each outage counted toward the ttl")
