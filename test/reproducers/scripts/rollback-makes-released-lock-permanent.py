#!/usr/bin/env python3
# A session holds a lock key at the rollback's target, releases it, and lives on. An operator rolls the prefix back.
# Expected: no key outlasts the session. Got: the key is permanent, so nobody gets the lock again. --control ends the session first.
import subprocess

from lib.followers import IS_CONTROL, SetupError, run_reproducer


def find_violation(cluster):
    command = ["etcdctl", "--endpoints", f"127.0.0.1:{cluster.get_etcd_port('voter-1')}", "--user", "epilog", "--password", cluster.admin_token]

    def run_etcdctl(*arguments):
        result = subprocess.run([*command, *arguments], capture_output=True, text=True)
        if result.returncode != 0:
            raise SetupError(f"etcdctl {arguments} failed: {result.stderr}")
        return result.stdout

    lease_id = run_etcdctl("lease", "grant", "600").split()[1]
    run_etcdctl("put", f"app/lock/{lease_id}", "", "--lease", lease_id)
    index = cluster.put_value("app/weight", "good")
    run_etcdctl("del", f"app/lock/{lease_id}")
    cluster.put_value("app/weight", "bad")
    if IS_CONTROL:
        run_etcdctl("lease", "revoke", lease_id)
    cluster.run_epilog("rollback", "--prefix", "app/", "--to", index, "--yes")
    if not IS_CONTROL:
        run_etcdctl("lease", "revoke", lease_id)
    if remaining := run_etcdctl("get", "--prefix", "app/lock/").split():
        return f"the lease has ended, and its released lock {remaining} is permanent"


run_reproducer(find_violation, voter_count=1, replica_count=0)
