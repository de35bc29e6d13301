#!/usr/bin/env python3
# During the upgrade from 2d8a7d4, `member replace` and `member remove` of the last old voter fail with "no_quorum", although
# all voters are healthy, and cause about 30 elections. That voter hands over in order to be removed, and gets the leadership back.
# Expected: the change succeeds, or is refused with its real cause and without a series of elections.
# --control upgrades that voter first.
import time

from lib.upgrade import IS_CONTROL, run_reproducer

MAX_ELECTION_COUNT = 5


def find_violation(cluster):
    leader = cluster.find_leader()
    for name in cluster.replicas + [name for name in cluster.voters if name != leader]:
        cluster.restart_node(name, "new")
        time.sleep(1)
    if IS_CONTROL:
        cluster.upgrade_fleet()
    leader = cluster.find_leader()
    observer = next(name for name in cluster.voters if name != leader)
    first_term = cluster.get_status(observer)["term"]
    result = cluster.run_epilog("member", "replace", leader, "voter-4", "--address", cluster.get_peer_address("voter-4"),
                                "--dir", "deployment", release="new", nodes="replica-1", check=False)
    election_count = cluster.get_status(observer)["term"] - first_term
    if result.returncode == 7 or election_count > MAX_ELECTION_COUNT:
        return f"member replace exited with {result.returncode} after {election_count} elections: {result.stderr.strip()}"


run_reproducer(find_violation, release="old", replica_count=1)
