#!/usr/bin/env python3
"""The rollback of a bad apply deletes the keys of live backends, which both the target and the bad version have.

Two backends have registered with a lease. An apply takes their keys over, as etcd.md describes, and breaks a setting.
`rollback --to previous` then deletes both keys, exits with 0 without a notice, and their renewals keep succeeding.
Expected: the keys stay, as with 40c47cac, or the command asks first. --control registers them without a lease.
"""
from lib.fleet import IS_CONTROL, get_value, grant_lease, print_client, put_key, report_result, require_client, require_etcdctl, start_fleet
from lib.namespace_cluster import enter_namespace

enter_namespace()
with start_fleet(1, 1) as deployment:
    lease_id = grant_lease(deployment, "v1", 600)
    for name in ("a", "b"):
        require_etcdctl(deployment, "v1", "put", *([] if IS_CONTROL else ["--lease", lease_id]), f"web/{name}", "up")
    put_key(deployment, "v1", "web/weight", "good")
    (deployment.directory / "web.yaml").write_text("a: up\nb: up\nweight: bad\n")
    require_client(deployment, "r1", "apply", "--prefix", "web/", "web.yaml")
    result = print_client(deployment, "r1", "rollback", "--prefix", "web/", "--to", "previous")
    require_etcdctl(deployment, "r1", "lease", "keep-alive", "--once", lease_id)
    values = [get_value(deployment, "r1", f"web/{name}", "?consistency=linearizable") for name in ("a", "b")]
    report_result(result.returncode == 0 and None in values, f"the lease is alive, and its backends' keys are {values}")
