#!/usr/bin/env python3
"""One voter has 192 MiB in a control group, and the leader 3 GiB. An `apply` that the leader admits kills the small voter.

Its data must be on a disk, because a control group is charged for files in memory.
Expected: the apply is refused, or the voter stays within its limit. --control gives that voter 3 GiB too.
"""
import json
import os

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, print_client, report_result, require_client, start_all_nodes, start_node, wait_for_leader
from lib.namespace_cluster import enter_namespace, wait_until

KEY_COUNT, VALUE_SIZE = 990_000, 200

enter_namespace()
with create_fleet(3, 0) as deployment, create_memory_group(deployment, 3072 if IS_CONTROL else 192) as command_prefix:
    start_node(deployment, "v3", command_prefix=command_prefix)
    start_all_nodes(deployment, "--memory-limit-mib", "3072")
    if wait_for_leader(deployment) == "v3":
        require_client(deployment, "v3", "member", "transfer", "v1")
    leader = wait_for_leader(deployment, ["v1", "v2"])
    for _ in range(2):
        with open(deployment.directory / "input.jsonl", "w") as output:
            for number in range(KEY_COUNT):
                output.write(json.dumps({"key": f"routes/host-{number:07}.example.com", "value": os.urandom(VALUE_SIZE // 2).hex()}) + "\n")
        print_client(deployment, leader, "apply", "--prefix", "routes/", "input.jsonl", "--yes")
        if wait_until(lambda: deployment.processes["v3"].poll() is not None, 10):
            break
    exit_code = deployment.processes["v3"].poll()
    report_result(exit_code is not None, f"the small voter's exit code is {exit_code}")
