#!/usr/bin/env python3
"""A voter has moved, and its previous host runs again. A restart of the moved voter, while a third voter is down, stops writes for good.

The remaining voter records a move back to the previous host. Only the third voter could agree to it or dispute it, so the moved
voter stays excluded after its restart, although two intact voters of three reach each other.
Expected, and the behaviour of 40c47cac: writes resume when the moved voter is back.

--previous=empty (default): the previous host has lost the volume, and a restart of 10 s suffices.
--previous=intact --down-seconds=45: it has its old files. --third=up leaves the third voter running, and checks the membership.
--control does not start the previous host. Needs loop devices, mkfs.ext4 and fsfreeze.
"""
import time

from lib.fleet import (
    IS_CONTROL,
    clone_voter,
    create_disk,
    create_fleet,
    get_option,
    list_members,
    print_log_tail,
    report_result,
    require_setup,
    run_shell,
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
    if get_option("previous", "empty") == "empty":
        mount_point = deployment.directory / f"{previous}.disk"
        run_shell(f"umount {mount_point}")
        (mount_point / "data").mkdir(mode=0o700)
    if not IS_CONTROL:
        start_node(deployment, previous)
    time.sleep(8)
    is_third_down = get_option("third", "down") == "down"
    if is_third_down:
        deployment.kill_node(other)
    require_setup(wait_until(lambda: deployment.try_write(leader), 10), "a write before the restart failed")
    stop_node(deployment, "moved")
    time.sleep(get_option("down-seconds", 10))
    start_node(deployment, "moved")
    time.sleep(5 if is_third_down else 20)
    is_writable = wait_until(lambda: deployment.try_write(leader), get_option("wait-seconds", 45))
    print_log_tail(deployment, leader, 5)
    print_log_tail(deployment, previous, 3)
    print("members:", list_members(deployment, leader), "alarms:", deployment.get_status(leader).get("alarms"))
    is_replaced = not is_third_down and not has_new_address()
    report_result(not is_writable or is_replaced, f"after the moved voter's restart, writes {'continue' if is_writable else 'are refused'}; "
                  f"the previous host has replaced it: {is_replaced}")
