#!/usr/bin/env python3
# Only a running full follower still holds the revocation of a token. After a vouch, the token works again.
# Expected: it stays revoked. --control lets a replica keep the revocation too.
from lib.namespace_cluster import wait_until
from lib.operator import require
from lib.operator_archive import run_scenario
from lib.vouch import vouch_beside_follower


def check_revocation(fleet):
    fleet.start_all()
    secret = fleet.run_split("token", "create", "leaked", "--read", "routes/", "--yes", node="voter-1")[1].strip()
    require(fleet.read_key("voter-1", "routes/api", token=secret)[0] == 404, "the token does not work")
    vouch_beside_follower(fleet, lambda: fleet.require_cli("token", "revoke", "leaked", node="voter-1"))
    if not wait_until(lambda: fleet.read_key("voter-1", "routes/api", token=secret)[0] == 401, 10):
        return "10 s after the vouch, the revoked token reads at the voter"


run_scenario(check_revocation, voter_count=1, site_count=2)
