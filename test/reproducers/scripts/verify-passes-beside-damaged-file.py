#!/usr/bin/env python3
"""A default `epilog verify` says `equal`, and exits 0, beside a damaged file of a store of over 1 GiB.

A voter holds 1.2 GB that do not compress. Bytes of its oldest checkpoint file are overwritten, and its modification time is kept,
as when a disk damages it. `verify` reads only the newest 1 GiB, and does not say so. Keys of that file are unreadable.
Expected: `verify` finds the damage, or its output says that it has not read every file.

--control damages the newest file. It needs 4 GB of disk.
"""
import os
import re
import time

from lib.fleet import IS_CONTROL, print_client, report_result, require_client, require_setup, start_fleet
from lib.namespace_cluster import enter_namespace, wait_until

VALUE_COUNT, VALUE_SIZE = 4800, 256 << 10

enter_namespace()
with start_fleet(1, 0, "--log-retention", "5s") as deployment:
    for number in range(VALUE_COUNT):
        value = os.urandom(VALUE_SIZE)
        require_setup(wait_until(lambda: deployment.send_request("v1", "PUT", f"/v1/kv/blob/{number:05}", value)[0] == 200, 60), "a put failed")
    for _ in range(20):
        deployment.try_write("v1")
        time.sleep(1)
    require_client(deployment, "v1", "verify", "--full")
    paths = sorted((path for path in (deployment.directory / "v1/store").rglob("*") if path.is_file() and "chunks" in path.parts and path.stat().st_size > VALUE_SIZE),
                   key=lambda path: path.stat().st_mtime_ns)
    require_setup(sum(path.stat().st_size for path in paths) > 1100 << 20, "the checkpoint has under 1.1 GiB")
    path = paths[-1 if IS_CONTROL else 0]
    status = path.stat()
    with open(path, "r+b") as file:
        file.seek(status.st_size // 2)
        file.write(bytes(4096))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    result = print_client(deployment, "v1", "verify")
    is_disclosed = re.search(r"(?i)not (read|checked)|unchecked|--full", result.stdout + result.stderr)
    has_missed = result.returncode == 0 and "store damage detected" not in deployment.read_log("v1")
    full_result = print_client(deployment, "v1", "verify", "--full") if has_missed else result
    require_setup(full_result.returncode != 0, "the damaged file is not part of the checkpoint")
    report_result(has_missed and not is_disclosed, f"beside the damaged file, verify exited with code {result.returncode}, and verify --full with {full_result.returncode}")
