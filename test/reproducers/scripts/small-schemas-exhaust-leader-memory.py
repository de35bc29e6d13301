#!/usr/bin/env python3
"""Guards far within their quota take each leader past its memory limit, because compiled schemas are kept and never counted.

Three voters run in control groups of --limit-mib. One team sets --guards guards with schemas of about 10 KB, and writes one key under each.
Expected (guards.md, Quotas): a request is refused, or all commit, and no voter is killed.
--control uses patterns without counted repetition."""
import contextlib
import json
import re
from pathlib import Path

from lib.fleet import IS_CONTROL, create_fleet, create_memory_group, get_option, put_key, report_result, require_client, start_all_nodes, start_node, wait_for_leader
from lib.namespace_cluster import enter_namespace

GUARD_COUNT, PATTERN_COUNT, LIMIT_MIB = get_option("guards", 100), get_option("patterns", 200), get_option("limit-mib", 1024)


def get_anonymous_mib(process):
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


enter_namespace()
with create_fleet(3, 0) as deployment, contextlib.ExitStack() as groups:
    for name in deployment.voter_names:
        start_node(deployment, name, command_prefix=groups.enter_context(create_memory_group(deployment, LIMIT_MIB, name)))
    start_all_nodes(deployment)
    deployment.token = require_client(deployment, "v1", "token", "create", "search", "--own", "search/").strip()
    entry_name = next(name for name in deployment.voter_names if name != wait_for_leader(deployment))
    pattern = "^[a-z0-9]+$" if IS_CONTROL else "^[a-z0-9]{1,1000}$"
    for number in range(GUARD_COUNT):
        properties = {f"field{n}": {"type": "string", "pattern": f"{pattern[:-1]}-{n}$"} for n in range(PATTERN_COUNT)}
        (deployment.directory / "schema.json").write_text(json.dumps({"title": f"service {number}", "properties": properties}))
        require_client(deployment, entry_name, "guard", "set", "--prefix", f"search/{number}/", "--schema", "schema.json")
    print(f"{GUARD_COUNT} guards of {(deployment.directory / 'schema.json').stat().st_size} bytes each")
    for round_number in range(2):
        for number in range(GUARD_COUNT):
            put_key(deployment, entry_name, f"search/{number}/config", "{}")
            if number % 20 == 19:
                print(f"after {number + 1} puts, MiB:", {name: get_anonymous_mib(process) for name, process in deployment.processes.items()})
            if sum(process.poll() is not None for process in deployment.processes.values()) > 1:
                break
    killed_names = [name for name, process in deployment.processes.items() if process.poll() is not None]
    report_result(killed_names, f"killed voters: {killed_names}")
