#!/usr/bin/env python3
"""The leader starts and finishes a rollout whose completion it then refuses for ever with too_large.

The voter runs in a control group of --limit-mib. The rollout replaces --keys values of --value-size bytes by short ones.
Expected: the rollout becomes a version, as at 40c47cac in the same control group, or its start is refused.
--control gives the voter 2,048 MiB. Put TMPDIR on a disk, since a tmpfs counts toward the control group."""
import time

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, get_option, print_client, report_result, require_client, require_setup, start_all_nodes, start_node
from lib.namespace_cluster import enter_namespace

KEY_COUNT, VALUE_SIZE, PART_COUNT = get_option("keys", 26_000), get_option("value-size", 10_000), 30
LIMIT_MIB = 2048 if IS_CONTROL else get_option("limit-mib", 512)


def write_rules(deployment, numbers, value):
    (deployment.directory / "input.jsonl").write_text("".join('{"key":"pages/%07d","value":"%s"}\n' % (number, value) for number in numbers))


enter_namespace()
with create_fleet(1, 1) as deployment, create_memory_group(deployment, LIMIT_MIB) as command_prefix:
    start_node(deployment, "v1", command_prefix=command_prefix)
    start_all_nodes(deployment)
    apply_arguments = ("apply", "--prefix", "pages/", "input.jsonl", "--keys=full", "--yes", "--json")
    write_rules(deployment, range(10), "first")
    require_client(deployment, "v1", *apply_arguments)
    for part in range(PART_COUNT):
        write_rules(deployment, range(part, KEY_COUNT, PART_COUNT), "x" * VALUE_SIZE)
        require_client(deployment, "v1", "import", "input.jsonl")
    time.sleep(3)
    write_rules(deployment, range(KEY_COUNT), "second")
    result = print_client(deployment, "r1", *apply_arguments, "--only", "site=r1")
    if result.returncode != 0:
        require_setup("memory" in result.stderr, "the start failed for another reason")
        report_result(False, "the leader refused the start")
    print_client(deployment, "r1", "rollout", "finish", "--prefix", "pages/")
    time.sleep(20)
    require_setup(deployment.processes["v1"].poll() is None, "the voter was killed")
    print_client(deployment, "r1", "rollout", "status")
    print_client(deployment, "r1", "status")
    print_client(deployment, "r1", "history", "--prefix", "pages/", "--limit", "2")
    failures = [line for line in deployment.read_log("v1").splitlines() if "memory limit allows" in line]
    if failures:
        print_client(deployment, "r1", "rollout", "abort", "--prefix", "pages/")
        print_client(deployment, "r1", "rollback", "--prefix", "pages/", "--to", "previous", "--yes")
        write_rules(deployment, range(KEY_COUNT), "third")
        print_client(deployment, "r1", *apply_arguments)
    report_result(failures, f"{len(failures)} completions failed: {failures[-1:]}")
