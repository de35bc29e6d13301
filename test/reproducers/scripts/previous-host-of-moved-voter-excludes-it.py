#!/usr/bin/env python3
"""A voter has moved with its volume. Its previous host boots again, and a short fault then excludes the moved voter for good.

The process on the previous host hears no leader, so it announces its address. The link between the leader and the moved voter
then fails for 10 s. The leader records a move back, which the third voter never agrees to, and ignores the moved voter after the
link has healed. The failure of the third voter then stops writes, although two intact voters of three reach each other.
Expected, and the behaviour of 40c47cac: writes continue.

--fault=restart restarts the moved voter instead: the previous host then takes its membership.
--control does not start the previous host. Needs loop devices, mkfs.ext4, fsfreeze and nft.
"""
import time

from lib.fleet import (
    IS_CONTROL,
    clone_voter,
    create_disk,
    create_fleet,
    drop_packets,
    get_option,
    list_members,
    print_client,
    report_result,
    require_setup,
    restore_network,
    start_all_nodes,
    start_node,
    stop_node,
    wait_for_leader,
)
from lib.namespace_cluster import enter_namespace, wait_until

NEW_HOST = "127.0.3.1"

enter_namespace()
with create_fleet(3, 1) as deployment:
    for name in deployment.voter_names:
        create_disk(deployment, name)
    start_all_nodes(deployment)
    leader = wait_for_leader(deployment)
    previous, other = [name for name in deployment.voter_names if name != leader]

    def has_new_address():
        return any(member["address"].startswith(NEW_HOST) and not member.get("learner") for member in list_members(deployment, leader))

    stop_node(deployment, previous)
    clone_voter(deployment, previous, "moved", NEW_HOST)
    start_node(deployment, "moved")
    require_setup(wait_until(has_new_address, 40), "the move was not logged")
    time.sleep(3)
    if not IS_CONTROL:
        start_node(deployment, previous)
    time.sleep(8)
    if get_option("fault", "link") == "link":
        drop_packets(NEW_HOST, f"127.0.1.{leader[1:]}")
        time.sleep(10)
        restore_network()
    else:
        stop_node(deployment, "moved")
        time.sleep(10)
        start_node(deployment, "moved")
    time.sleep(get_option("wait-seconds", 25))
    print_client(deployment, leader, "status")
    is_member = has_new_address()
    deployment.kill_node(other)
    is_writable = wait_until(lambda: deployment.try_write(leader), 20)
    report_result(not is_writable or not is_member, f"the new host is {'still' if is_member else 'no longer'} the member; "
                  f"after the kill of {other}, writes {'continue' if is_writable else 'are refused'}")
