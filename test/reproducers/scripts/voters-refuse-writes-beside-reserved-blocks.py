#!/usr/bin/env python3
"""Voters that run as root refuse every write although ext4 has 400 MiB left for them, and `status` says that writes are available.

Another program fills each voter's 8 GiB disk up to the 5% that ext4 reserves for root. 40c47cac keeps writing.
--control leaves 200 MiB more. With --status, 20 MiB more are left, so that refusing puts is right, and only `status` is judged.
"""
import os
import shutil
import subprocess
import sys
import time

from lib.fleet import IS_CONTROL, create_fleet, print_client, report_result, require_client, run_shell, start_all_nodes
from lib.namespace_cluster import enter_namespace

IS_STATUS = "--status" in sys.argv
enter_namespace()
with create_fleet(3, 1) as deployment:
    mount_points = [deployment.directory / name for name in deployment.voter_names]
    try:
        for path in mount_points:
            run_shell(f"mkdir {path} && truncate -s 8G {path}.image && mkfs.ext4 -q -J size=16 {path}.image && "
                      f"mount -o loop,noinit_itable {path}.image {path} && rmdir {path}/lost+found")
        start_all_nodes(deployment)
        require_client(deployment, "v1", "token", "create", "leaked", "--read", "a/")
        for path in mount_points:
            run_shell(f"fallocate -l {shutil.disk_usage(path).free - ((200 if IS_CONTROL else 20 if IS_STATUS else 1) << 20)} {path}/filler")
        usage = os.statvfs(mount_points[0])
        print(f"the voters can still write {usage.f_bfree * usage.f_frsize >> 20} MiB each")
        time.sleep(3)
        exit_codes = [print_client(deployment, "r1", *arguments, "--retry-timeout", "2s").returncode
                      for arguments in (["put", "a", "b"], ["del", "key"], ["token", "revoke", "leaked"])]
        status = print_client(deployment, "r1", "status", "--stale")
        is_status_wrong = exit_codes[0] != 0 and status.returncode == 0
        report_result(is_status_wrong if IS_STATUS else any(exit_codes), f"exit codes {exit_codes}; status hides the refusal: {is_status_wrong}")
    finally:
        for name in list(deployment.processes):
            deployment.kill_node(name)
        for path in mount_points:
            subprocess.run(["umount", "--lazy", path], capture_output=True)
