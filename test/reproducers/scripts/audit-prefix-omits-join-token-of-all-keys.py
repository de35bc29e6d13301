#!/usr/bin/env python3
# `audit --prefix P` promises the commits of "the tokens that have rights to" a key under P. It omits a join token
# without --read, with which a follower copies every key, although it lists a join token that is limited to P and a
# --backup token. Expected: the token is listed. --control limits the join token to P.
import json

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_audit(fleet):
    fleet.start_all()
    fleet.put_key("voter-1", "secrets/database", "password")
    flags = ["--read", "secrets/"] if IS_CONTROL else []
    exit_code, secret, error = fleet.run_split("token", "create", "servers", "--join", "site-1", *flags, node="voter-1")
    require(exit_code == 0, f"token create exited with {exit_code}: {error}")
    (fleet.directory / "join.token").write_text(secret)
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", fleet.get_endpoint("site-1"), "--token-file", "join.token",
                        "--data-dir", "follower", "--http", "127.0.0.1:14900", "--anonymous-read", "secrets/", token=secret.strip())
    require(wait_until(lambda: fleet.read_key("follower", "secrets/database")[1] == "password", 30),
            "the follower did not copy secrets/database")

    entries = json.loads(fleet.run_split("audit", "--prefix", "secrets/", "--json", node="voter-1")[1]) or []
    subjects = [change["subject"] for entry in entries for change in entry["changes"]]
    if "servers" not in subjects:
        return f"the token servers has copied secrets/database, but audit --prefix secrets/ lists {subjects}"


run_scenario(check_audit, voter_count=1, site_count=1)
