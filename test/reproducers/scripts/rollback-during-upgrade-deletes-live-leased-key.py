#!/usr/bin/env python3
"""While the leader runs 40c47cac, a rollback through an upgraded site deletes the key of a live backend.

--dry-run at that site says that the key stays, and the backend's renewals keep succeeding.
Expected (etcd.md, Leases): the rollback leaves a leased key alone. --control upgrades the whole fleet first.
"""
from lib.fleet import IS_CONTROL, get_value, grant_lease, print_client, put_key, report_result, require_etcdctl, require_setup
from lib.mixed_fleet import start_mixed_fleet

with start_mixed_fleet(["r1", "r2", "v1"] if IS_CONTROL else ["r1"]) as deployment:
    lease_id = grant_lease(deployment, "v1", 600)
    require_etcdctl(deployment, "v1", "put", "--lease", lease_id, "web/backend", "10.0.0.7:80")
    target_index = put_key(deployment, "v1", "web/weight", "good")
    require_etcdctl(deployment, "v1", "put", "--lease", lease_id, "web/backend", "10.0.0.7:80")
    put_key(deployment, "v1", "web/weight", "bad")
    for flags in (["--dry-run"], []):
        result = print_client(deployment, "r1", "rollback", "--prefix", "web/", "--to", target_index, *flags)
        require_setup(result.returncode == 0, "the rollback failed")
    require_etcdctl(deployment, "r1", "lease", "keep-alive", "--once", lease_id)
    value = get_value(deployment, "v1", "web/backend", "?consistency=linearizable")
    report_result(value is None, f"the lease is alive, and web/backend is {value}")
