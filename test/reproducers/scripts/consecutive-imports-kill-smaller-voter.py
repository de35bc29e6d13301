#!/usr/bin/env python3
"""The leader takes its own layers for those of the smallest voter, whose checkpoints are later. Consecutive imports kill that voter.

Needs TMPDIR on a disk. v3 has --small-mib in a control group, and the others 3 GiB. --imports commands run one after another.
Expected: each commits or is refused, and v3 survives. --control waits for 6 s after each.
v3 is paused during the imports, unless --no-pause or --control is given. Without the pause it dies in some runs."""
import json
import signal
import sys
import time

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, get_option, report_result, require_client, run_client, start_all_nodes, start_node, wait_for_leader
from lib.namespace_cluster import enter_namespace, wait_until

IMPORT_COUNT, KEY_COUNT, KEY_SIZE = get_option("imports", 6), get_option("keys", 12_500), get_option("key-size", 4000)

enter_namespace()
with create_fleet(3, 0) as deployment, create_memory_group(deployment, get_option("small-mib", 192)) as command_prefix:
    start_node(deployment, "v3", command_prefix=command_prefix)
    start_all_nodes(deployment, "--memory-limit-mib", "3072")
    if wait_for_leader(deployment) == "v3":
        require_client(deployment, "v3", "member", "transfer", "v1")
    leader = wait_for_leader(deployment, ["v1", "v2"])
    for number in range(IMPORT_COUNT):
        with open(deployment.directory / f"{number}.jsonl", "w") as output:
            output.writelines(json.dumps({"key": f"team{number}/{row:07}/".ljust(KEY_SIZE, "x"), "value": "1"}) + "\n" for row in range(KEY_COUNT))
    time.sleep(2)  # The leader polls the limits each second.
    if not IS_CONTROL and "--no-pause" not in sys.argv:
        deployment.processes["v3"].send_signal(signal.SIGSTOP)
    for number in range(IMPORT_COUNT):
        result = run_client(deployment, leader, "import", f"{number}.jsonl")
        print(f"import: exit code {result.returncode}, v3 {deployment.processes['v3'].poll()}: {(result.stdout + result.stderr).strip()[:250]}")
        time.sleep(6 if IS_CONTROL else 0)
    deployment.processes["v3"].send_signal(signal.SIGCONT)
    wait_until(lambda: deployment.processes["v3"].poll() is not None, 8)
    exit_code = deployment.processes["v3"].poll()
    report_result(exit_code is not None, f"the small voter's exit code is {exit_code}")
