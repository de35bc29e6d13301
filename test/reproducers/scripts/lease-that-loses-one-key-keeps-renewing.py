#!/usr/bin/env python3
# One lease holds two locks, of which the backup has only the first. After a restore without a later state the second is gone,
# and renewals still succeed.
# Expected: a renewal fails, so that the holder notices. --control takes both locks after the backup. Needs etcdctl.
import subprocess

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario

ETCD_ADDRESS = "127.0.0.1:2379"


def check_lease(fleet):
    def run_etcdctl(*arguments):
        return subprocess.run(["etcdctl", "--endpoints", ETCD_ADDRESS, "--user", f"admin:{fleet.token}", *arguments], capture_output=True, text=True)

    def take_lock(key):
        require(run_etcdctl("put", key, "holder", "--lease", lease_id).returncode == 0, f"the put of {key} failed")

    fleet.node_flags = ["--etcd", ETCD_ADDRESS, "--etcd-mode", "linearizable"]
    fleet.start_all()
    lease_id = run_etcdctl("lease", "grant", "600").stdout.split()[1]
    if not IS_CONTROL:
        take_lock("locks/first")
    fleet.require_cli("backup", "--output", "monday.backup", node="voter-1")
    take_lock("locks/second")
    fleet.create_plan("monday.backup", "plan.json", "--trust-backup")
    fleet.stop_nodes(["voter-1"])
    fleet.restore_voters(["voter-1"], "monday.backup", "plan.json")
    fleet.start_nodes(["voter-1"])
    require(wait_until(lambda: fleet.try_write("voter-1"), 30), "writes did not resume")
    require(wait_until(lambda: fleet.read_key("voter-1", "locks/second")[0] == 404, 10), f"the second lock remains: {fleet.read_key('voter-1', 'locks/second')}")
    result = run_etcdctl("lease", "keep-alive", "--once", lease_id)
    print(result.stdout + result.stderr)
    if result.returncode == 0 and "TTL(600)" in result.stdout:
        return "the lease renews although one of its locks is lost"


run_scenario(check_lease, voter_count=1, site_count=0)
