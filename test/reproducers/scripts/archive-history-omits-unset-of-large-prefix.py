#!/usr/bin/env python3
# `history KEY --archive` still omits the `del --prefix` that withdraws a canary's key, if the prefix has enough data
# for the deletion to be staged in fragments (here 20,000 values of 100 bytes). The newest change stays `rollout put`.
# Expected: `rollout unset`. --control has 20 values under the prefix.
import base64
import json
import os

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_history(fleet):
    fleet.start_all()
    fleet.start_archiver("--segment-interval", "1s")
    fleet.wait_for_checkpoints()
    fleet.put_key("voter-1", "routes/beta/api", "old")
    fleet.require_cli("del", "routes/beta/api", node="voter-1")
    rules = {"stable": "1"} | {f"beta/{i}": base64.b64encode(os.urandom(75)).decode() for i in range(20 if IS_CONTROL else 20000)}
    path = fleet.directory / "routes.json"
    path.write_text(json.dumps(rules, indent=1))
    fleet.require_cli("apply", "--prefix", "routes/", path, node="voter-1")
    path.write_text(json.dumps(rules | {"beta/api": "pool-b"}, indent=1))
    fleet.require_cli("apply", "--prefix", "routes/", path, "--only", "site=site-1", "--wait", node="voter-1")
    fleet.require_cli("del", "--prefix", "routes/beta/", "--yes", node="voter-1")
    require(wait_until(lambda: fleet.read_key("site-1", "routes/beta/api")[0] == 404, 10), "the canary still has the key")
    fleet.wait_until_archived()
    changes, notices = fleet.read_history("routes/beta/api")
    if changes[0]["action"] == "put":
        return f"the canary has lost the key, but the newest change is {changes[0]}; notices: {notices!r}"


run_scenario(check_history, voter_count=1, site_count=1)
