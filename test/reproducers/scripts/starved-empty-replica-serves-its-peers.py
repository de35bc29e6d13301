#!/usr/bin/env python3
"""Six replicas start empty at once, and fetch 70 MB. Five have uplinks of 10 Mbit/s, so sources are scarce, as among one-core hosts.
The sixth, a1, has a CPU quota (--cores) that limits its download. It spends about half of that on sending chunks, and takes nearly twice as long.
--steal uses pauses beside a partly busy core instead of the quota, so that a1 sees that it is short of CPU.
Expected: a replica that is short of CPU finishes its own download first, and sends under a third of what it receives meanwhile.
--control empties only a1, so that nobody asks it."""
import base64
import json
import os
import shutil
import sys
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require, wait_until

enter_namespace()
with create_fleet({"a": 6}, 1) as fleet:
    fleet.reserve_core("a1")
    fleet.set_regional_network(remote_delay_ms=10, local_delay_ms=10)
    fleet.start_nodes()
    (fleet.directory / "data.jsonl").write_text("".join(
        json.dumps({"key": f"data/{number:06d}", "value_base64": base64.b64encode(os.urandom(2000)).decode()}) + "\n" for number in range(35000)))
    require(fleet.run_client("v1", "import", "data.jsonl", "--non-atomic").returncode == 0, "import failed")
    fleet.set_load(300, batch_size=30)
    require(wait_until(lambda: fleet.get_metrics("v1")["epilog_store_base_bytes"] > 50e6, 60), "no checkpoint was written")
    time.sleep(2)
    emptied_sites = ["a1"] if IS_CONTROL else fleet.sites
    for name in emptied_sites:
        fleet.stop_node(name)
        shutil.rmtree(fleet.directory / name)
    fleet.limit_link("v1", 40)
    for name in emptied_sites:
        fleet.start_node(name, "--uplink-mbit", "200" if name == "a1" else "10")
    time.sleep(0.5)
    if "--steal" in sys.argv:
        fleet.starve("a1", 96, get_option("run-ms", 3), busy_percent=50)
    else:
        fleet.limit_cpu("a1", get_option("cores", 0.02))
    start_time, finish_seconds, timeline = time.time(), {}, []
    while time.time() < start_time + 130 and "a1" not in finish_seconds:
        time.sleep(3)
        metrics = fleet.get_metrics("a1")
        received, served = (round(metrics.get(f"epilog_catchup_{kind}_bytes_total", 0) / 1e6) for kind in ("received", "served"))
        timeline.append((received, served))
        if not finish_seconds:
            shared_received, shared_served = received, served
        finish_seconds.update({name: round(time.time() - start_time) for name in emptied_sites if name not in finish_seconds and fleet.is_fresh(name)})
    print("MB that a1 had received and sent, every 3 s:", timeline, "\nCPU seconds:", fleet.get_cpu_seconds("a1"), "machine steal:", fleet.get_steal_share(start_time))
    report_result(shared_served > shared_received / 3,
                  f"until the first replica was current, a1 had received {shared_received} MB and sent {shared_served}; seconds until current: {finish_seconds}")
