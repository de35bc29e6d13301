#!/usr/bin/env python3
"""A follower with an administrator's token keeps the previous site of its only upstream, and no check reports it.

The upstream is a follower whose token file is replaced by one of another site. Expected: the lower follower serves the site
of its first upstream, or `--wait` or `status --stale` fails. With --control the lower follower is restarted.
"""

import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("override", "put", "routes/api", "for-1", "--only", "site=replica-1")
    tokens = [cluster.create_token(f"servers-{number}", "--join", f"replica-{number}") for number in (1, 2)]
    cluster.start_follower("upper", tokens[0], "replica-1,replica-2")
    cluster.start_follower("lower", cluster.admin_token, "upper")
    cluster.write_file("upper.token", tokens[1])
    time.sleep(12)
    if IS_CONTROL:
        cluster.stop_process("lower")
        cluster.start_follower("lower", cluster.admin_token, "upper")
    exit_codes = [cluster.run_epilog(*arguments, check=False).returncode for arguments in (
        ("override", "put", "routes/api", "for-2", "--only", "site=replica-2", "--wait", "--timeout", "8s"), ("status", "--stale"))]
    value = cluster.send_request("lower", "GET", "/v1/kv/routes/api?consistency=linearizable").body
    if value != "for-2" and exit_codes == [0, 0]:
        return f"replica-2/lower serves {value!r} of site replica-1, while --wait and status --stale pass"


run_reproducer(find_violation, voter_count=1)
