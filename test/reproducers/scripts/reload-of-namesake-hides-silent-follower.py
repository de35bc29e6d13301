#!/usr/bin/env python3
"""Two followers share a name, as clones of one image do. A reload of one ends the registration of the silent other.

`--wait` rightly fails while the first is paused. After SIGHUP to the second, which remains the same registered process,
it passes. Expected: it fails until --ephemeral has passed. With --control there is no SIGHUP.
"""

import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer


def find_violation(cluster):
    token = cluster.create_token("servers", "--join", "replica-1")
    for name in ("clone-1", "clone-2"):
        cluster.start_follower(name, token, "replica-1,replica-2", server_name="localhost")
    time.sleep(3)
    if "2 followers" not in cluster.run_epilog("put", "routes/api", "old", "--wait").stdout:
        raise SetupError("the wait has not counted both followers")
    cluster.processes["clone-1"].send_signal(signal.SIGSTOP)
    if cluster.run_epilog("put", "routes/other", "value", "--wait", "--timeout", "3s", check=False).returncode != 9:
        raise SetupError("the wait has not failed for the paused follower")
    if not IS_CONTROL:
        cluster.processes["clone-2"].send_signal(signal.SIGHUP)
    time.sleep(4)

    result = cluster.run_epilog("put", "routes/api", "new", "--wait", "--timeout", "5s", check=False)
    if result.returncode == 0:
        return f"clone-1 is paused and lacks the change, but --wait said: {result.stdout.splitlines()[-1]}"


run_reproducer(find_violation)
