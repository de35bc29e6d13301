#!/usr/bin/env python3
"""A vouch loses two narrowings of a site's prefixes. A replica that has only the first returns before one that has both.

Expected: the site loses secrets/. --control gives both replicas both changes.
"""
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import ArchiveFleet, run_scenario


def set_prefixes(fleet: ArchiveFleet, *prefixes: str) -> None:
    fleet.require_cli("site", "add", "edge", "--follower", *(f"--prefix={p}" for p in prefixes), "--yes", node="voter-1")


def wait_for_marker(fleet: ArchiveFleet, names: list[str]) -> None:
    fleet.wait_for_index(names, fleet.put_key("voter-1", "marker", "1"))


def check_prefixes(fleet: ArchiveFleet) -> str | None:
    fleet.start_all()
    fleet.put_key("voter-1", "routes/api", "backend")
    fleet.put_key("voter-1", "secrets/key", "private")
    set_prefixes(fleet, "routes/", "secrets/", "other/")
    token = fleet.run_split("token", "create", "servers", "--join", "edge", "--yes", node="voter-1")[1]
    (fleet.directory / "join.token").write_text(token)
    wait_for_marker(fleet, fleet.site_names)
    fleet.stop_nodes(["site-1"])
    set_prefixes(fleet, "routes/", "secrets/")
    wait_for_marker(fleet, ["site-2", "site-3"])
    if not IS_CONTROL:
        fleet.stop_nodes(["site-2"])
    set_prefixes(fleet, "routes/")
    wait_for_marker(fleet, [name for name in fleet.site_names if name in fleet.processes])
    fleet.stop_nodes(list(fleet.processes))
    fleet.erase_data("voter-1")
    fleet.start_nodes(["site-1"])
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"])
    require(wait_until(lambda: fleet.try_write("voter-1"), 90), "writes did not resume")
    for name in ("site-2", "site-3"):
        fleet.start_nodes([name])
        wait_for_marker(fleet, [name])
        time.sleep(6)
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", fleet.get_endpoint("site-1"), "--token-file", "join.token",
                        "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    require(wait_until(lambda: fleet.is_ready("follower"), 30), "the follower is not ready")
    print(fleet.run_cli("audit", node="voter-1")[1])
    route, secret = (fleet.read_key("follower", key)[:2] for key in ("routes/api", "secrets/key"))
    print(f"follower: routes/api {route}, secrets/key {secret}")
    if secret[0] == 200 or route[0] != 200:
        return "the site's follower stores secrets/, or has lost routes/"
    return None


run_scenario(check_prefixes, voter_count=1, site_count=3)
