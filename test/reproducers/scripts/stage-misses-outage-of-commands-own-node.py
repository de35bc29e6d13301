#!/usr/bin/env python3
"""A stage passes although its only canary was dead for the whole stage, if the command talks to that canary's node.

Expected (rollouts.md): a site that is down for 10 s fails the stage, with exit code 9.
--control points the command at a voter.
"""
import time

from lib.rollouts import StagedApply, read_value
from lib.rules import IS_CONTROL, run_reproducer

OUTAGE_SECONDS = 30


def find_violation(cluster):
    cluster.run_epilog("site", "label", "site-1", "ring=canary")
    cluster.apply_mapping("routes/", {"api": "pool-a"}, "--wait")
    apply = StagedApply(cluster, "routes/", {"api": "pool-b"}, "--stages", "ring=canary:20s",
                        "--endpoints", cluster.get_endpoint("voter-1" if IS_CONTROL else "site-1"))
    apply.wait_for_output("has loaded it")
    cluster.deployment.kill_node("site-1")
    time.sleep(OUTAGE_SECONDS)
    cluster.deployment.start_node("site-1")
    if apply.wait_for_exit_code() == 0:
        return (f"the only canary was dead for {OUTAGE_SECONDS} s from the start of its 20 s stage, apply exited with 0, "
                f"and site-2 serves {read_value(cluster, 'site-2', 'routes/api')}")
    return None


run_reproducer(find_violation, site_count=2)
