#!/usr/bin/env python3
# After a vouch, the only voter loses its store and keeps its Raft log. The only state left is that of a site which missed the vouch.
# Expected: a second vouch continues from that state. --control lets the site follow the first vouch.
import shutil

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, run_scenario


def check_vouch(fleet):
    def vouch_for_voter():
        fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
        fleet.start_nodes(["voter-1"])

    fleet.start_all()
    fleet.wait_for_index(["site-1"], fleet.put_key("voter-1", "routes/api", "old"))
    fleet.stop_nodes(["voter-1"] if IS_CONTROL else ["site-1", "voter-1"])
    vouch_for_voter()
    index = fleet.put_key("voter-1", "routes/api", "new")
    if IS_CONTROL:
        fleet.wait_for_index(["site-1"], index)
        fleet.stop_nodes(["site-1"])
    fleet.stop_nodes(["voter-1"])
    shutil.rmtree(fleet.build_voter_flags("voter-1")[-1] / "store")
    fleet.start_nodes(["site-1"])
    vouch_for_voter()
    if not wait_until(lambda: fleet.try_write("voter-1"), 70):
        return "70 s after the vouch, writes are refused"


run_scenario(check_vouch, voter_count=1, site_count=1)
