#!/usr/bin/env python3
"""After one large import the voters refuse puts for good, even once every key is deleted.

Each voter has a disk of 300 MiB, and one transaction imports --mib=180. Early checkpoints store its staged part. The checkpoint after the
commit must write all of it again, does not fit, and is retried for ever, so the deletion never frees anything.
Expected (nodes.md, Disk faults; troubleshooting.md): the import is refused, or puts resume after the deletion. --control imports 100 MiB.
"""
import base64
import os
import subprocess
import time

from lib.fleet import IS_CONTROL, create_fleet, get_option, print_client, print_log_tail, report_result, require_client, run_client, run_shell, start_all_nodes, start_node, stop_node
from lib.namespace_cluster import enter_namespace, wait_until

IMPORT_MIB, DISK_MIB = 100 if IS_CONTROL else get_option("mib", 180), get_option("disk-mib", 300)
enter_namespace()
with create_fleet(get_option("voters", 3), 0) as deployment:
    mount_points = [deployment.directory / name for name in deployment.voter_names]
    try:
        for path in mount_points:
            run_shell(f"mkdir {path} && mount -t tmpfs -o size={DISK_MIB}m none {path}")
        start_all_nodes(deployment)
        for _ in range(get_option("imports", 1)):
            with open(deployment.directory / "input.jsonl", "w") as file:
                for number in range(IMPORT_MIB * 256):
                    file.write(f'{{"key":"s/{number:07}","value":"{base64.b64encode(os.urandom(3072)).decode()}"}}\n')
            try:
                result = run_client(deployment, "v1", "import", "--prefix", "s/", "input.jsonl", timeout=get_option("import-timeout", 90))
                print("import:", result.returncode, result.stdout.strip(), result.stderr.strip())
            except subprocess.TimeoutExpired:
                print("import: no answer")
                print_log_tail(deployment, "v1", 12)
        time.sleep(3)
        require_client(deployment, "v1", "del", "--prefix", "s/", "--yes")
        def is_writable():
            return all(time.sleep(0.3) or deployment.try_write("v1") for _ in range(10))
        if wait_until(is_writable, get_option("timeout", 40)):
            report_result(False, "puts are accepted after the deletion")
        print_client(deployment, "v1", "put", "a", "b", "--retry-timeout", "1s")
        print_log_tail(deployment, "v1", 1)
        for name in deployment.voter_names:
            stop_node(deployment, name)
        for name in deployment.voter_names:
            start_node(deployment, name)
        report_result(True, f"puts are refused although every imported key is deleted; a restart ended that: {bool(wait_until(is_writable, 15))}")
    finally:
        for name in list(deployment.processes):
            deployment.kill_node(name)
        for path in mount_points:
            subprocess.run(["umount", "--lazy", path], capture_output=True)
