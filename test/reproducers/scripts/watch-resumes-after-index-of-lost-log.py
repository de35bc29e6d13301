#!/usr/bin/env python3
"""The only voter returns to an older machine image. A paused `render` has read lost writes at a site that then dies.

It resumes at another site, after an index that names another write there, and never gets that one.
Expected: its watch ends with history_mismatch, and it reads the prefix again. --control keeps the voter's disk.
"""
import shutil
import signal
import subprocess

from lib.fleet import IS_CONTROL, build_client_environment, get_bundle_directory, get_http_address, put_key, report_result, require_client, require_setup, start_fleet, start_node, stop_node
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
with start_fleet(1, 4) as deployment:
    healthy_names, witness_path = ["r2", "r3", "r4"], get_bundle_directory(deployment, "v1") / "witness.current"
    require_client(deployment, "v1", "put", "block/192.0.2.1", "deny", "--wait")
    output_path = deployment.directory / "block.map"
    environment = build_client_environment(deployment, "r1")
    environment["EPILOG_ENDPOINTS"] += "," + get_http_address(deployment, "r2")
    with open(deployment.directory / "render.log", "w") as log:
        deployment.processes["render"] = subprocess.Popen(
            [deployment.binary, "render", "--prefix", "block/", "--format", "haproxy-map", "--output", str(output_path)], env=environment, stdout=log, stderr=log)
    require_setup(wait_until(output_path.exists, 10), f"render wrote no file: {deployment.read_log('render')}")
    for name in ["v1", *healthy_names]:
        stop_node(deployment, name)
    shutil.copytree(deployment.directory / "v1", deployment.directory / "image")
    witness = witness_path.read_bytes()
    start_node(deployment, "v1")
    require_setup(wait_until(lambda: deployment.try_write("v1"), 20), "writes did not resume")
    for number in range(20):
        put_key(deployment, "v1", "lost", str(number))
    lost_index = put_key(deployment, "v1", "block/198.51.100.9", "lost")
    require_setup(wait_until(lambda: "198.51.100.9" in output_path.read_text(), 10), "render lacks the write")
    deployment.processes["render"].send_signal(signal.SIGSTOP)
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
    deployment.processes["render"].send_signal(signal.SIGCONT)
    put_key(deployment, "v1", "block/203.0.113.5", "deny")
    require_setup(wait_until(lambda: "203.0.113.5" in output_path.read_text(), 20), f"render has stopped: {deployment.read_log('render')}")
    report_result("192.0.2.7" not in output_path.read_text(), f"the lost index is {lost_index}; the file should have the block of index {index}")
