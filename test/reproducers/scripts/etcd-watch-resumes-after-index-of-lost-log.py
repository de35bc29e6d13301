#!/usr/bin/env python3
"""The only voter returns to an older machine image. An etcd client has read lost writes at a site that then dies.

It resumes its watch at another site, after a revision that names another write there, and never gets that one.
Expected: the watch ends with an error, or has that write. --control keeps the voter's disk. Needs etcdctl.
"""
import shutil
import subprocess

from lib.fleet import IS_CONTROL, get_bundle_directory, get_etcd_address, put_key, report_result, require_client, require_setup, start_fleet, start_node, stop_node
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
with start_fleet(1, 4) as deployment:
    healthy_names, witness_path = ["r2", "r3", "r4"], get_bundle_directory(deployment, "v1") / "witness.current"
    require_client(deployment, "v1", "put", "block/192.0.2.1", "deny", "--wait")
    for name in ["v1", *healthy_names]:
        stop_node(deployment, name)
    shutil.copytree(deployment.directory / "v1", deployment.directory / "image")
    witness = witness_path.read_bytes()
    start_node(deployment, "v1")
    require_setup(wait_until(lambda: deployment.try_write("v1"), 20), "writes did not resume")
    for number in range(20):
        put_key(deployment, "v1", "lost", str(number))
    lost_index = put_key(deployment, "v1", "block/198.51.100.9", "lost")
    require_client(deployment, "r1", "get", "block/198.51.100.9", "--min-index", str(lost_index))
    deployment.kill_node("r1")
    deployment.kill_node("v1")
    if not IS_CONTROL:
        restore_in_place(deployment.directory / "image", deployment.directory / "v1")
        witness_path.write_bytes(witness)
    for name in ["v1", *healthy_names]:
        start_node(deployment, name)
    require_setup(wait_until(lambda: deployment.try_write("v1") and all(map(deployment.is_ready, healthy_names)), 20), "no restart")
    index = require_setup(put_key(deployment, "v1", "block/192.0.2.7", "deny"), "the put failed")
    for number in range(100):
        put_key(deployment, "v1", "load", str(number))
    put_key(deployment, "v1", "block/203.0.113.5", "deny")
    result = subprocess.run(["timeout", "3", "etcdctl", "--endpoints", get_etcd_address(deployment, "r2"), "--user", f"admin:{deployment.token}",
                             "watch", "--prefix", "block/", "--rev", str(lost_index + 1)], capture_output=True, text=True)
    require_setup("203.0.113.5" in result.stdout or "compacted" in result.stderr, f"the watch failed: {result.stderr}")
    report_result("203.0.113.5" in result.stdout and "192.0.2.7" not in result.stdout, f"the lost index is {lost_index}; the watch should have the block of index {index}")
