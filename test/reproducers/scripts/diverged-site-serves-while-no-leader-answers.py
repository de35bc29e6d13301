#!/usr/bin/env python3
"""A site that has met a signed block which contradicts its log keeps serving for as long as no leader answers.

The only voter returns to an older machine image while r1, which alone holds the later writes, is cut off. The cluster commits
other writes. r1 is reconnected to the other sites while the voter is down. It passes /readyz, has no alarm, and answers a read
with the min_index of an acknowledged put with a value that the cluster's log does not have.
Expected, and the behaviour of 40c47cac: it refuses the read.

--control keeps the voter running. Needs nft.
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
    time.sleep(get_option("wait-seconds", 20))
    values = {name: get_value(deployment, name, "block/192.0.2.7", f"?min_index={index}")[:60] for name in deployment.site_names}
    require_setup(IS_CONTROL or "does not follow" in deployment.read_log("r1"), "r1 has met no contradicting block")
    report_result(values["r1"] == "allow", f"'deny' was put at index {index}; reads with that min_index: {values}; "
                  f"r1 is ready: {deployment.is_ready('r1')}; its alarms: {deployment.get_status('r1').get('alarms')}")
