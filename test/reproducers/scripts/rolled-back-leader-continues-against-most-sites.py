#!/usr/bin/env python3
"""A rolled-back leader keeps voting although most sites in contact with it hold later, acknowledged writes.

The only voter returns to a machine image. At first it reaches only r1 and r2, which were stopped before the image. The four other sites, which
hold the later writes, are then reconnected, one every --interval seconds.
Expected (voters.md, Divergence), and the behaviour of 40c47cac: the leader stops, since two sites of six follow its log.

--control leaves r1 and r2 stopped. Needs nft.
"""
import shutil
import subprocess
import time

from lib.fleet import IS_CONTROL, get_bundle_directory, get_option, get_value, print_log_tail, put_key, report_result, require_client, require_setup, start_fleet, start_node, stop_node
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
outdated_count = get_option("outdated", 2)
with start_fleet(1, outdated_count + 4) as deployment:
    outdated_names, current_names = deployment.site_names[:outdated_count], deployment.site_names[outdated_count:]
    witness_path = get_bundle_directory(deployment, "v1") / "witness.current"

    def isolate_sites(names):
        """Replaces the rules in one transaction. Each of names reaches no other node."""
        hosts = ", ".join(["192.0.2.1", *(f"127.0.2.{name[1:]}" for name in names)])
        rules = "".join(f"ip {side} {{ {hosts} }} ip protocol udp drop\n" for side in ("saddr", "daddr"))
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"flush ruleset\ntable ip faults {{ chain input {{ type filter hook input priority 0;\n{rules}}}\n}}\n")

    require_client(deployment, "v1", "put", "block/192.0.2.7", "allow", "--wait")
    for name in [*outdated_names, "v1"]:
        stop_node(deployment, name)
    shutil.copytree(deployment.directory / "v1", deployment.directory / "image")
    witness = witness_path.read_bytes()
    start_node(deployment, "v1")
    require_setup(wait_until(lambda: deployment.try_write("v1"), 20), "writes did not resume")
    index = [put_key(deployment, "v1", "block/192.0.2.7", "deny") for _ in range(get_option("writes", 300))][-1]
    for name in current_names:
        require_setup(get_value(deployment, name, "block/192.0.2.7", f"?min_index={index}") == "deny", f"{name} lacks the write")
    deployment.kill_node("v1")
    time.sleep(1)
    isolate_sites(current_names)
    restore_in_place(deployment.directory / "image", deployment.directory / "v1")
    witness_path.write_bytes(witness)
    for name in ["v1"] + ([] if IS_CONTROL else outdated_names):
        start_node(deployment, name)
    time.sleep(8)
    for count in range(1, len(current_names) + 1):
        isolate_sites(current_names[count:])
        time.sleep(get_option("interval", 5))
    time.sleep(get_option("wait-seconds", 35))
    is_writable = deployment.try_write("v1")
    value = get_value(deployment, "v1", "block/192.0.2.7", "?consistency=linearizable")
    print({name: get_value(deployment, name, "block/192.0.2.7")[:80] for name in deployment.site_names if name in deployment.processes})
    print_log_tail(deployment, "v1", 5)
    report_result(is_writable, f"'deny' was acknowledged; a linearizable read returns {value[:80]!r}; writes {'continue' if is_writable else 'are refused'}")
