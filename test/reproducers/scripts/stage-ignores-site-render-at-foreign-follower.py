#!/usr/bin/env python3
# A render whose token has `--site replica-1` reports to a follower of replica-2. The follower accepts it, and it renders
# the canary's state. Its check rejects the version, but the stage passes and the version ships.
# Expected: the stage fails, or render is refused at its start. --control registers it at replica-2 itself.
import time

from lib.proxies import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("site", "label", "replica-1", "ring=canary")
    cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("v1.yaml", "shop.test: pool-a\n"), "--wait")
    token = cluster.create_token("edge-1", "--read", "routes/", "--site", "replica-1")
    cluster.start_follower("server-1", cluster.create_token("servers", "--join", "replica-2"), "replica-2")
    cluster.run_epilog("render", *cluster.ROUTES_RENDER, "--once", nodes="replica-1")
    cluster.start_nginx(cluster.ROUTES_NGINX)
    render = cluster.start_render(*cluster.ROUTES_RENDER, *cluster.NGINX_PROBE, "--check", '! grep -q typo "$EPILOG_RENDER_FILE"',
                                  nodes="replica-2" if IS_CONTROL else "server-1", token=token)
    time.sleep(3)
    result = cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("v2.yaml", "shop.test: typo\n"),
                                "--stages", "ring=canary:5s", check=False)
    if result.returncode == 0 and render.poll() is None:
        return "the stage passed although the canary's render rejected the version"


run_reproducer(find_violation, replica_count=2)
