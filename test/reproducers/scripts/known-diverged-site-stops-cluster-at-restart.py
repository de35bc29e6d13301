#!/usr/bin/env python3
"""A site that the leader has already declared diverged stops the cluster at the next outage of the voters.

r1 holds writes that the rolled-back voters have lost. It is reconnected and marked as diverged; the voters and the three other sites
serve. The voters are then restarted. r1 still offers its blocks. The restarted voter and the healthy sites jump to them, and the voter
takes itself for diverged for good.
Expected (CHANGELOG.md: "One diverged site no longer makes healthy sites refuse reads, or the leader stop voting"): all recover.

--voters=N. --fault=outage (all voters, default)|kill-leader|partition (r1 and r2 from the rest). --down-seconds=S. --writes=N sets r1's lead.
--control stops r1 before the restart. Needs nft.
"""
import shutil
import time

from lib.fleet import (
    IS_CONTROL,
    drop_packets,
    get_bundle_directory,
    get_option,
    get_value,
    print_client,
    print_log_tail,
    put_key,
    report_result,
    require_client,
    require_setup,
    restore_network,
    start_fleet,
    start_node,
    stop_node,
    wait_for_leader,
)
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
with start_fleet(get_option("voters", 5), 4) as deployment:
    voter_names, healthy_names = deployment.voter_names, ["r2", "r3", "r4"]
    witness_paths = {name: get_bundle_directory(deployment, name) / "witness.current" for name in voter_names}
    require_client(deployment, "v1", "put", "block/192.0.2.7", "deny", "--wait")
    for name in [*healthy_names, *voter_names]:
        stop_node(deployment, name)
    witnesses = {name: path.read_bytes() for name, path in witness_paths.items()}
    for name in voter_names:
        shutil.copytree(deployment.directory / name, deployment.directory / f"{name}.image")
        start_node(deployment, name)
    require_setup(wait_until(lambda: deployment.try_write("r1"), 20), "writes did not resume")
    leader = wait_for_leader(deployment)
    lost_index = [put_key(deployment, leader, "lost", str(number)) for number in range(get_option("writes", 1000))][-1]
    require_setup(get_value(deployment, "r1", "lost", f"?min_index={lost_index}").isdigit(), "r1 lacks the writes")
    drop_packets("127.0.2.1", "{ 127.0.1.0/24, 127.0.2.2, 127.0.2.3, 127.0.2.4 }")
    for name in voter_names:
        deployment.kill_node(name)
        restore_in_place(deployment.directory / f"{name}.image", deployment.directory / name)
        witness_paths[name].write_bytes(witnesses[name])
    for name in [*voter_names, *healthy_names]:
        start_node(deployment, name)
    require_setup(wait_until(lambda: deployment.try_write("v1") and all(map(deployment.is_ready, healthy_names)), 20), "no restart")
    time.sleep(get_option("settle-seconds", 2))
    restore_network()
    require_setup(wait_until(lambda: "differs" in get_value(deployment, "r1", "block/192.0.2.7"), 30), "r1 is not diverged")
    time.sleep(5)

    def list_failing_nodes():
        """Returns the reason for each node, except r1, that does not serve a new write."""
        index = put_key(deployment, "r4", "probe", "new", "?timeout=1s")
        if not index:
            return {"writes": "refused"}
        values = {name: get_value(deployment, name, "probe", f"?min_index={index}&timeout=1s") for name in [*voter_names, *healthy_names]}
        return {name: str(value)[:130] for name, value in values.items() if value != "new"}

    require_setup(wait_until(lambda: not list_failing_nodes(), 10), f"before the restart: {list_failing_nodes()}")
    if IS_CONTROL:
        stop_node(deployment, "r1")
        time.sleep(3)
    fault, leader = get_option("fault", "outage"), wait_for_leader(deployment)
    affected_names = {"outage": voter_names, "kill-leader": [leader], "partition": ["r2"]}[fault]
    if fault == "partition":
        drop_packets("{ 127.0.2.1, 127.0.2.2 }", "{ 127.0.1.0/24, 127.0.2.3, 127.0.2.4 }")
        time.sleep(get_option("down-seconds", 40))
        print("r2 during the partition:", get_value(deployment, "r2", "block/192.0.2.7"))
        restore_network()
    else:
        time.sleep(get_option("delay-seconds", 0))
        for name in affected_names:
            deployment.kill_node(name)
        time.sleep(get_option("down-seconds", 10))
        for name in affected_names:
            start_node(deployment, name)
    time.sleep(6)
    is_healthy = wait_until(lambda: not list_failing_nodes(), get_option("wait-seconds", 35))
    print_log_tail(deployment, affected_names[0], 9)
    print_client(deployment, "r3", "status")
    report_result(not is_healthy, f"after the {fault} of {affected_names}, failing: {list_failing_nodes()}")
