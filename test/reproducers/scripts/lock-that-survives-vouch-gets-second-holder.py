#!/usr/bin/env python3
"""After a vouch that loses no write, `etcdctl lock NAME -- COMMAND` runs two commands at once.

The lock survives the vouch, but its lease is no longer renewed, so it ends while its command runs. etcdctl, in the manual's
example, does not stop the command. Expected: the second program waits, as with 40c47cac.
--control restarts the voters with their disks, without a vouch. --restore restores a backup that has the lock instead.
"""
import shutil
import subprocess
import sys
import time

from lib.fleet import IS_CONTROL, build_etcdctl_command, get_bundle_directory, report_result, require_client, require_etcdctl, require_setup, start_fleet, start_node
from lib.namespace_cluster import enter_namespace, wait_until

enter_namespace()
with start_fleet(3, 1) as deployment:
    def start_locked_command(name):
        marker = deployment.directory / name
        script = f"while kill -0 $PPID; do touch {marker}; sleep 0.2; done"
        deployment.processes[name] = subprocess.Popen(
            build_etcdctl_command(deployment, "r1", "lock", "--ttl", 30, "locks/migration", "--", "sh", "-c", script),
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return marker

    def list_voter_flags(name):
        return ["--config", get_bundle_directory(deployment, name) / "epilog.yaml", "--data-dir", deployment.directory / name]

    first_marker = start_locked_command("first")
    require_setup(wait_until(first_marker.exists, 10), "the first program did not get the lock")
    require_client(deployment, "v1", "put", "barrier", "1", "--wait")
    require_client(deployment, "v1", "backup", "--output", "state.backup")
    for name in deployment.voter_names:
        deployment.kill_node(name)
    if "--restore" in sys.argv:
        require_client(deployment, "r1", "restore", "plan", "state.backup", "--output", "plan.json", "--trust-backup")
        for name in deployment.voter_names:
            require_client(deployment, "r1", "restore", "state.backup", "--plan", "plan.json", "--overwrite", "--yes", *list_voter_flags(name))
    elif not IS_CONTROL:
        for name in ("v1", "v2"):
            shutil.rmtree(deployment.directory / name)
        require_client(deployment, "r1", "member", "vouch", "--yes", *list_voter_flags("v1"))
    for name in deployment.voter_names:
        start_node(deployment, name)
    require_setup(wait_until(lambda: deployment.try_write("r1"), 25), "writes did not resume")
    require_setup(require_etcdctl(deployment, "r1", "get", "--prefix", "locks/"), "the lock did not survive")
    has_second_holder = bool(wait_until(start_locked_command("second").exists, 45))
    time.sleep(2)
    is_first_running = time.time() - first_marker.stat().st_mtime < 1
    report_result(has_second_holder and is_first_running,
                  f"the first command {'runs' if is_first_running else 'has ended'}, and the second {'runs' if has_second_holder else 'waits'}")
