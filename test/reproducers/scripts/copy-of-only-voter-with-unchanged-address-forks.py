#!/usr/bin/env python3
"""With an unedited epilog.yaml, a copy of the only voter on another host forms a second cluster without a confirmation.

For a drill, r3 is isolated, and a snapshot of the voter's volume starts beside it. The copy keeps its `address`, which its host does
not have; `--listen` stands for that host's interface. It elects itself and acknowledges writes.
Expected: the copy commits nothing. --control sets the copy's `address` to its host. Needs loop devices, fsfreeze and nft.
"""
import time

from lib.fleet import IS_CONTROL, PEER_PORT, clone_voter, create_disk, create_fleet, drop_packets, get_value, put_key, report_result, require_client, start_all_nodes, start_node
from lib.namespace_cluster import enter_namespace, wait_until

enter_namespace()
with create_fleet(1, 3) as deployment:
    create_disk(deployment, "v1")
    start_all_nodes(deployment)
    require_client(deployment, "v1", "put", "routes/api", "production", "--wait")
    drop_packets("{ 127.0.2.3, 127.0.3.0/24 }", "{ 127.0.1.0/24, 127.0.2.1, 127.0.2.2 }")
    time.sleep(1)
    clone_voter(deployment, "v1", "c1", "127.0.3.1" if IS_CONTROL else "127.0.1.1")
    start_node(deployment, "c1", "--listen", f"127.0.3.1:{PEER_PORT}")
    index = wait_until(lambda: put_key(deployment, "c1", "routes/api", "drill", "?timeout=500ms"), 15)
    site_value = get_value(deployment, "r3", "routes/api", f"?min_index={index or 0}&timeout=10s")
    report_result(index, f"the copy acknowledged a put at index {index}; r3 serves {site_value!r}, and v1 {get_value(deployment, 'v1', 'routes/api')!r}")
