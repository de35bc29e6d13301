#!/usr/bin/env python3
"""A vouch loses the narrowing of a site's prefixes. Maintenance starts through a replica of 40c47cac before the receipt returns.

Expected: the site loses secrets/, because no operator has stated its prefixes since. --control omits the maintenance.
"""
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import ArchiveFleet, run_scenario
from lib.releases import build_release


def set_prefixes(fleet: ArchiveFleet, *prefixes: str) -> None:
    fleet.require_cli("site", "add", "edge", "--follower", *(f"--prefix={p}" for p in prefixes), "--yes", node="voter-1")


def wait_for_marker(fleet: ArchiveFleet, names: list[str]) -> None:
    fleet.wait_for_index(names, fleet.put_key("voter-1", "marker", "1"))


def check_prefixes(fleet: ArchiveFleet) -> str | None:
    old_binary, new_binary = build_release("40c47cac"), fleet.binary
    fleet.binary = old_binary  # The old release must found the cluster.
    fleet.start_all()
    fleet.stop_nodes(list(fleet.processes))
    fleet.binary = new_binary
    fleet.start_all()
    fleet.put_key("voter-1", "routes/api", "backend")
    fleet.put_key("voter-1", "secrets/key", "private")
    set_prefixes(fleet, "routes/", "secrets/")
    token = fleet.run_split("token", "create", "servers", "--join", "edge", "--yes", node="voter-1")[1]
    (fleet.directory / "join.token").write_text(token)
    wait_for_marker(fleet, fleet.site_names)
    fleet.stop_nodes(["site-1"])
    set_prefixes(fleet, "routes/")
    wait_for_marker(fleet, ["site-2"])
    fleet.stop_nodes(list(fleet.processes))
    fleet.erase_data("voter-1")
    fleet.binary = old_binary
    fleet.start_nodes(["site-1"])
    fleet.binary = new_binary
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"])
    require(wait_until(lambda: fleet.try_write("voter-1"), 90), "writes did not resume")
    wait_for_marker(fleet, ["site-1"])
    if not IS_CONTROL:
        fleet.require_cli("site", "maintenance", "edge", "on", node="site-1")
    fleet.start_nodes(["site-2"])
    wait_for_marker(fleet, ["site-2"])
    time.sleep(10)
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", fleet.get_endpoint("site-2"), "--token-file", "join.token",
                        "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    require(wait_until(lambda: fleet.is_ready("follower"), 30), "the follower is not ready")
    print(fleet.run_cli("audit", node="voter-1")[1])
    print("alarms of site-2:", fleet.get_status("site-2").get("alarms"))
    route, secret = (fleet.read_key("follower", key)[:2] for key in ("routes/api", "secrets/key"))
    print(f"follower: routes/api {route}, secrets/key {secret}")
    require(route[0] == 200, "the follower lacks routes/api")
    return "the site's follower stores secrets/ again" if secret[0] == 200 else None


run_scenario(check_prefixes, voter_count=1, site_count=2)
