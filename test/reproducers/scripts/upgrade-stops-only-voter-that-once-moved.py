#!/usr/bin/env python3
"""The only voter has changed its address under 40c47cac, as that release's manual describes. Its upgrade then stops all writes.

40c47cac never logs that address, so the new release takes the voter for a copy. Neither `--check` nor the start refuses the upgrade.
Expected: writes continue after the upgrade, or the upgrade is refused while the previous program still serves.
--control keeps the address.
"""
import os

from lib.fleet import IS_CONTROL, get_bundle_directory, print_client, report_result, require_client, require_setup, set_address, start_fleet, start_node, stop_node
from lib.mixed_fleet import RELEASED_BINARY
from lib.namespace_cluster import enter_namespace, wait_until

enter_namespace()
new_binary, os.environ["REPRO_BINARY"] = os.environ["REPRO_BINARY"], RELEASED_BINARY
with start_fleet(1, 1) as deployment:
    stop_node(deployment, "v1")
    if not IS_CONTROL:
        set_address(get_bundle_directory(deployment, "v1"), "127.0.3.1")
    start_node(deployment, "v1")
    require_setup(wait_until(lambda: deployment.try_write("r1"), 30), "writes did not resume after the move")
    deployment.binary = new_binary
    stop_node(deployment, "r1")
    start_node(deployment, "r1")
    require_setup(wait_until(lambda: deployment.try_write("r1"), 30), "writes did not resume after the upgrade of r1")
    paths = ["--config", get_bundle_directory(deployment, "v1") / "epilog.yaml", "--data-dir", deployment.directory / "v1"]
    check = print_client(deployment, "v1", "voter", *paths, "--check")
    if check.returncode != 0:  # Ported: the upgrade follows a refusal that names its step.
        require_setup(not IS_CONTROL and "member confirm-move" in check.stderr, "the check has failed for another reason")
        require_setup(deployment.try_write("r1"), "the previous program no longer serves")
        require_client(deployment, "v1", "member", "confirm-move", *paths)
        require_client(deployment, "v1", "voter", *paths, "--check")
    stop_node(deployment, "v1")
    start_node(deployment, "v1")
    is_writable = wait_until(lambda: deployment.try_write("r1"), 30)
    print_client(deployment, "r1", "status")
    report_result(not is_writable, f"after the upgrade, writes {'continue' if is_writable else 'are refused'}; "
                  f"alarms: {deployment.get_status('v1').get('alarms')}")
