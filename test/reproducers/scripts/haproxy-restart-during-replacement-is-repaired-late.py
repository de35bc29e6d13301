#!/usr/bin/env python3
# HAProxy restarts while `render --haproxy-socket` sends a new version of a large map. render then sleeps ten times as long as
# the failed attempt took, up to 5 s, although HAProxy is back at once. No block reaches it meanwhile.
# Expected: render notices the new process within about 0.1 s. --control restarts HAProxy after the replacement.
import re
import time

from lib.proxies import IS_CONTROL, get_proxy_status, require_condition, run_reproducer


def get_versions(cluster):
    """Returns the map's current and newest prepared version."""
    return tuple(map(int, re.search(r"curr_ver=(\d+) next_ver=(\d+)", cluster.send_haproxy_command("show map")).groups()))


def find_violation(cluster):
    cluster.import_addresses("block/", 400_000)
    cluster.start_block_recipe()
    cluster.run_epilog("put", "block/127.0.1.1", "abuse", "--wait")
    version = get_versions(cluster)[1]
    cluster.run_epilog("import", "--prefix", "block/", cluster.write_file("two.txt", "127.0.1.2\n127.0.1.3\n"))
    require_condition(lambda: get_versions(cluster)[1] > version, 30, "the replacement starts")
    time.sleep(0.4)
    if IS_CONTROL:
        require_condition(lambda: get_proxy_status("127.0.1.2") == 403, 30, "the replacement ends")
        time.sleep(3)
    cluster.stop_process("haproxy")
    cluster.start_haproxy(cluster.BLOCK_RULE)
    start = time.monotonic()
    require_condition(lambda: get_versions(cluster)[1] > 0, 30, "the repair starts")
    print(f"the repair started after {(delay := time.monotonic() - start):.1f} s")
    if delay > 2:
        return f"render began the repair {delay:.1f} s after HAProxy had returned"


run_reproducer(find_violation)
