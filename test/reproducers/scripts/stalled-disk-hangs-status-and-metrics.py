#!/usr/bin/env python3
"""While a replica's disk stalls, /v1/status and /metrics do not answer, so neither reports its staleness.

Expected (guarantees.md, Time and recovery): a node that lacks disk "falls behind and reports its staleness".
The replica's file system is frozen, and one put follows. --control omits the freeze.
"""
import contextlib
import http.client
import time

from lib.fleet import IS_CONTROL, create_fleet, get_http_address, get_value, put_key, report_result, require_setup, run_shell, start_all_nodes
from lib.namespace_cluster import enter_namespace, wait_until

TIMEOUT_SECONDS = 6


def send_get(deployment, path):
    with contextlib.closing(http.client.HTTPConnection(get_http_address(deployment, "r1"), timeout=TIMEOUT_SECONDS)) as connection:
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {deployment.token}"})
            return connection.getresponse().status
        except TimeoutError:
            return None


enter_namespace()
with create_fleet(1, 1) as deployment:
    image, mount_point = deployment.directory / "r1.image", deployment.directory / "r1.disk"
    mount_point.mkdir()
    run_shell(f"truncate -s 1G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {mount_point}")
    (mount_point / "data").mkdir(mode=0o700)
    (deployment.directory / "r1").symlink_to(mount_point / "data")
    start_all_nodes(deployment)
    require_setup(put_key(deployment, "v1", "key", "old"), "the first put failed")
    require_setup(wait_until(lambda: get_value(deployment, "r1", "key") == "old", 10), "r1 lacks the first put")
    try:
        if not IS_CONTROL:
            run_shell(f"fsfreeze --freeze {mount_point}")
        require_setup(put_key(deployment, "v1", "key", "new"), "the second put failed")
        time.sleep(1)
        statuses = {path: send_get(deployment, path) for path in ("/v1/kv/key", "/v1/status", "/metrics")}
    finally:
        if not IS_CONTROL:
            run_shell(f"fsfreeze --unfreeze {mount_point}")
    print(f"HTTP statuses at r1, None after a timeout of {TIMEOUT_SECONDS} s: {statuses}")
    require_setup(statuses["/v1/kv/key"] == 200, "r1 does not serve reads")
    has_timeout = None in statuses.values()
    report_result(has_timeout, "r1 serves reads, but no status or metrics" if has_timeout else "r1 reports its state")
