#!/usr/bin/env python3
"""A site that refuses reads because a signed block contradicts its log serves its diverged state again after a restart.

As in diverged-site-serves-while-no-leader-answers, r1 holds lost writes and meets the cluster's blocks while the voter is down. It fails
/readyz, so it is restarted. It then answers a read with the min_index of an acknowledged put with the value from before that put.
Expected, and the behaviour of 40c47cac: it keeps refusing.

--control keeps the voter running, so that the divergence is stored. Needs nft.
"""
import shutil
import time

from lib.fleet import IS_CONTROL, drop_packets, get_bundle_directory, get_option, get_value, put_key, report_result, require_client, require_setup, restore_network, start_fleet, start_node, stop_node
from lib.namespace_cluster import enter_namespace, restore_in_place, wait_until

enter_namespace()
with start_fleet(1, 4) as deployment:
    healthy_names, witness_path = ["r2", "r3", "r4"], get_bundle_directory(deployment, "v1") / "witness.current"
    require_client(deployment, "v1", "put", "block/192.0.2.7", "allow", "--wait")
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
    def read_value():
        return get_value(deployment, "r1", "block/192.0.2.7", f"?min_index={index}") or "absent"

    require_setup(wait_until(lambda: "error 503" in read_value() and not deployment.is_ready("r1"), 30), "r1 does not refuse")
    time.sleep(2)
    wrong_counts = []
    for _ in range(3):
        stop_node(deployment, "r1")
        if get_option("isolate", 0):
            drop_packets("127.0.2.1", "{ 127.0.1.1, 127.0.2.2, 127.0.2.3, 127.0.2.4 }")
        start_node(deployment, "r1", *(["--serve-stale-on-start"] if get_option("serve-stale", 1) else []))
        deadline, wrong_count = time.monotonic() + 6, 0
        while time.monotonic() < deadline:
            wrong_count += read_value() == "allow"
            time.sleep(0.01)
        wrong_counts.append(wrong_count)
    report_result(any(wrong_counts), f"'deny' was put at index {index}; reads with that min_index that returned 'allow', "
                  f"for each restart: {wrong_counts}; last: {read_value()}")
