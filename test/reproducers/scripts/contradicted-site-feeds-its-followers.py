#!/usr/bin/env python3
"""A site that refuses reads because a signed block contradicts its log still passes that log to followers, which serve it.

As in diverged-site-serves-while-no-leader-answers, r1 holds lost writes and meets the cluster's blocks while the voter is down. An empty
follower then starts with r1 as its upstream and --serve-stale-on-start. It answers a read with the min_index of an acknowledged put with the older value.
Expected, and the behaviour of 40c47cac: r1 passes nothing on, so the follower is not ready.

--control keeps the voter running. --upstreams=r1,r2 adds a healthy upstream. --serve-stale=0 omits the flag. Needs nft.
"""
import shutil
import subprocess
import time

from lib.fleet import (
    IS_CONTROL,
    drop_packets,
    get_bundle_directory,
    get_http_address,
    get_option,
    get_value,
    print_log_tail,
    put_key,
    report_result,
    require_client,
    require_setup,
    restore_network,
    start_fleet,
    start_node,
    stop_node,
)
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
with start_fleet(1, 4) as deployment:
    healthy_names, witness_path = ["r2", "r3", "r4"], get_bundle_directory(deployment, "v1") / "witness.current"
    require_client(deployment, "v1", "put", "block/192.0.2.7", "allow", "--wait")
    (deployment.directory / "edge.token").write_text(deployment.token)

    def start_follower(name):
        deployment.http_ports[name] = max(deployment.http_ports.values()) + 1
        with open(deployment.directory / f"{name}.log", "a") as log:
            deployment.processes[name] = subprocess.Popen(
                [deployment.binary, "follower", "--name", name, "--data-dir", name, "--token-file", "edge.token",
                 "--upstream", ",".join(get_http_address(deployment, upstream) for upstream in get_option("upstreams", "r1").split(",")),
                 "--http", get_http_address(deployment, name), *(["--serve-stale-on-start"] if get_option("serve-stale", 1) else [])], cwd=deployment.directory, stdout=log, stderr=log)

    for name in ["v1", *healthy_names]:
        stop_node(deployment, name)
    shutil.copytree(deployment.directory / "v1", deployment.directory / "image")
    witness = witness_path.read_bytes()
    start_node(deployment, "v1")
    require_setup(wait_until(lambda: deployment.try_write("r1"), 20), "writes did not resume")
    lost_index = [put_key(deployment, "v1", "lost", str(number)) for number in range(20)][-1]
    require_setup(get_value(deployment, "r1", "lost", f"?min_index={lost_index}") == "19", "r1 lacks the writes")
    drop_packets("127.0.2.1", "{ 127.0.1.1, 127.0.2.2, 127.0.2.3, 127.0.2.4 }")
    deployment.kill_node("v1")
    restore_in_place(deployment.directory / "image", deployment.directory / "v1")
    witness_path.write_bytes(witness)
    for name in ["v1", *healthy_names]:
        start_node(deployment, name)
    require_setup(wait_until(lambda: deployment.try_write("v1") and all(map(deployment.is_ready, healthy_names)), 20), "no restart")
    index = require_setup(put_key(deployment, "v1", "block/192.0.2.7", "deny"), "the put failed")
    for number in range(100):
        put_key(deployment, "v1", "load", str(number))
    time.sleep(1)
    if not IS_CONTROL:
        stop_node(deployment, "v1")
    restore_network()
    def read_value(name):
        return get_value(deployment, name, "block/192.0.2.7", f"?min_index={index}") or "absent"

    require_setup(wait_until(lambda: "error 503" in read_value("r1") and not deployment.is_ready("r1"), 30), "r1 does not refuse")
    time.sleep(2)
    start_follower("f1")
    is_wrong = wait_until(lambda: read_value("f1") == "allow", 10)
    if not IS_CONTROL:
        start_node(deployment, "v1")
    wait_until(lambda: read_value("f1") == "deny", 15)
    print_log_tail(deployment, "f1", 5)
    report_result(is_wrong, f"f1 has answered 'allow': {bool(is_wrong)}; after the voter's return: 'deny' was put at index {index}; reads with that min_index: "
                  f"{ {name: read_value(name)[:110] for name in ('r1', 'r2', 'f1')} }; f1 is ready: {deployment.is_ready('f1')}")
