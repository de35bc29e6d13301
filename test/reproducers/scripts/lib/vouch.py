"""Loses the disks of the only voter and of a replica, while a full follower holds the newest writes."""

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require


def vouch_beside_follower(fleet, write_changes):
    """Creates the follower's token and calls write_changes while site-2 is stopped. With --control, site-1 keeps its disk, and so those changes."""
    fleet.wait_for_index(fleet.site_names, fleet.put_key("voter-1", "routes/api", "old"))
    fleet.stop_nodes(["site-2"])
    (fleet.directory / "join.token").write_text(fleet.run_split("token", "create", "servers", "--join", "site-2", "--yes", node="voter-1")[1])
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", ",".join(map(fleet.get_endpoint, ["site-2", "site-1"])),
                        "--token-file", "join.token", "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    write_changes()
    fleet.wait_for_index(["site-1", "follower"], fleet.put_key("voter-1", "marker", "1"))
    fleet.stop_nodes(["voter-1", "site-1"])
    for name in ["voter-1"] if IS_CONTROL else ["voter-1", "site-1"]:
        fleet.erase_data(name)
    fleet.start_nodes(fleet.site_names)
    require(wait_until(lambda: fleet.get_status("site-2") and fleet.get_status("site-1"), 30), "the sites did not start")
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"])
    require(wait_until(lambda: fleet.try_write("voter-1"), 90), "writes did not resume")
