#!/usr/bin/env python3
"""A leader accepts an `apply` that deletes most of a rule set, and then refuses its rollback with too_large.

The voter runs in a control group of --limit-mib. The rule set grew through imports that each fit. A truncated feed then replaces it.
Expected: the rollback commits, as at 40c47cac in the same control group, or the leader refuses the change that it cannot undo.
--control gives the voter 2,048 MiB. Put TMPDIR on a disk, since a tmpfs counts toward the control group."""
import time

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, get_option, get_value, put_key, report_result, require_client, require_setup, run_client, start_all_nodes, start_node
from lib.namespace_cluster import enter_namespace

KEY_COUNT, VALUE_SIZE, PART_COUNT = get_option("keys", 20_000), get_option("value-size", 10_000), get_option("parts", 30)
LIMIT_MIB = 2048 if IS_CONTROL else get_option("limit-mib", 512)


def write_rules(deployment, numbers):
    with open(deployment.directory / "input.jsonl", "w") as output:
        for number in numbers:
            output.write('{"key":"routes/host-%07d.example.com","value":"%s"}\n' % (number, f"pool-{number % 100}".ljust(VALUE_SIZE, "x")))


enter_namespace()
with create_fleet(1, 0) as deployment, create_memory_group(deployment, LIMIT_MIB) as command_prefix:
    start_node(deployment, "v1", command_prefix=command_prefix)
    start_all_nodes(deployment)
    write_rules(deployment, range(10))
    require_client(deployment, "v1", "apply", "--prefix", "routes/", "input.jsonl", "--keys=full", "--yes")
    for part in range(PART_COUNT):
        write_rules(deployment, range(part, KEY_COUNT, PART_COUNT))
        require_client(deployment, "v1", "import", "input.jsonl")
    index = put_key(deployment, "v1", "marker", "1")
    time.sleep(3)
    write_rules(deployment, range(10))
    result = run_client(deployment, "v1", "apply", "--prefix", "routes/", "input.jsonl", "--keys=full", "--yes")
    print("apply:", result.returncode, (result.stdout + result.stderr)[-400:])
    require_setup(deployment.processes["v1"].poll() is None, "the voter was killed before the rollback")
    if result.returncode != 0:
        require_setup("memory" in result.stderr, "the apply failed for another reason")
        report_result(False, "the leader refused the truncated feed")
    time.sleep(3)
    result = run_client(deployment, "v1", "rollback", "--prefix", "routes/", "--to", index, "--yes")
    print("rollback:", result.returncode, (result.stdout + result.stderr)[-500:])
    time.sleep(5)
    is_alive = deployment.processes["v1"].poll() is None
    is_restored = is_alive and str(get_value(deployment, "v1", "routes/host-0001234.example.com")).startswith("pool-")
    report_result(not is_restored, f"the voter {'runs' if is_alive else 'was killed'}; the rule set is {'restored' if is_restored else 'not restored'}")
