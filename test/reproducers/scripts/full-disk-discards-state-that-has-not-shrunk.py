#!/usr/bin/env python3
"""Another program fills a replica's disk, and the replica removes its state at once, although the data has not shrunk.

Expected (nodes.md, Disk faults): it serves its old state for `log-retention` (10 minutes) first, unless "the data has shrunk".
The same 20 keys of 1 MB are put repeatedly, until the replica has value files; then the disk fills. --control puts them once.
"""
import os
import time

from lib.fleet import IS_CONTROL, create_fleet, get_value, put_key, report_result, require_setup, run_shell, start_all_nodes
from lib.namespace_cluster import enter_namespace, wait_until

KEY_COUNT, VALUE_SIZE, MAX_VERSION_COUNT = 20, 1_000_000, 40


def put_values(deployment, version):
    for number in range(KEY_COUNT):
        value = f"version {version:02} of {number:02};".ljust(VALUE_SIZE, "x")
        require_setup(wait_until(lambda: put_key(deployment, "v1", f"key/{number}", value), 20), "a put failed")


def read_error(deployment):
    value = get_value(deployment, "r1", "key/0")
    return value if value.startswith("error 503") else None


enter_namespace()
with create_fleet(1, 1) as deployment:
    mount_point = deployment.directory / "r1"
    mount_point.mkdir()
    run_shell(f"mount -t tmpfs -o size=400M,mode=700 tmpfs {mount_point}")
    start_all_nodes(deployment)
    for version in range(MAX_VERSION_COUNT):
        put_values(deployment, version)
        time.sleep(0.2)
        if IS_CONTROL or sum(path.stat().st_size for path in mount_point.glob("store/*/delta/*.values")) > KEY_COUNT * VALUE_SIZE:
            break
    else:
        require_setup(False, "r1 has written no value files")
    os.system(f"cat /dev/zero > {mount_point}/filler 2> /dev/null")
    fill_time = time.monotonic()
    put_values(deployment, MAX_VERSION_COUNT)
    error = None
    while not error and time.monotonic() - fill_time < 20:
        error = read_error(deployment)
    print(f"{time.monotonic() - fill_time:.0f} s after the disk filled: {error or 'no read has failed'}")
    report_result(error, "r1 refused reads" if error else "r1 served its old state")
