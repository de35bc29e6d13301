#!/usr/bin/env python3
"""A default `epilog verify` reports a node with a damaged file that no peer can repair as "no response".

The only voter has a damaged checkpoint file. It waits 30 s for a repair before it answers, and is asked three times, which outlasts the default timeout.
Expected (nodes.md, Verifying the data): the verdict is `incomplete`, with the damage as its reason.

--control passes `--timeout 3m`.
"""
import os
import re
import time

from lib.fleet import IS_CONTROL, print_client, report_result, require_setup, start_fleet
from lib.namespace_cluster import enter_namespace

enter_namespace()
with start_fleet(1, 0, "--log-retention", "5s") as deployment:
    for number in range(40):
        require_setup(deployment.send_request("v1", "PUT", f"/v1/kv/blob/{number}", os.urandom(16 << 10))[0] == 200, "a put failed")
    for _ in range(12):
        deployment.try_write("v1")
        time.sleep(1)
    paths = [path for path in (deployment.directory / "v1/store").rglob("*") if path.is_file() and "chunks" in path.parts]
    path = max(require_setup(paths, "v1 has written no checkpoint"), key=lambda path: path.stat().st_size)
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(bytes(4096))
    start_time = time.monotonic()
    result = print_client(deployment, "v1", "verify", *["--timeout", "3m"] * IS_CONTROL)
    require_setup("store damage detected" in deployment.read_log("v1"), "v1 did not find the damage")
    names_damage = re.search("corrupt|damage", result.stdout + result.stderr)
    report_result(not names_damage, f"after {time.monotonic() - start_time:.0f} s, verify {'names' if names_damage else 'does not name'} the damage")
