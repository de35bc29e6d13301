#!/usr/bin/env python3
"""`apply --only --wait` and --require-stages accept a canary whose followers' tokens lack the changed key.

Expected (rollouts.md): --wait exits with 9 if none of the selected sites stores the change, and the guard refuses such a stage.
--control narrows the site's prefixes instead of the token.
"""
import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "waf/", cluster.write_file("waf.yaml", "rule: old\n"))
    cluster.add_follower_site("shop", "routes/", *(() if IS_CONTROL else ("waf/",)))
    cluster.run_epilog("site", "label", "shop", "ring=canary")
    cluster.start_follower("till", cluster.create_token("tills", "--join", "shop", "--read", "routes/"), "replica-1,replica-2")
    cluster.run_epilog("guard", "set", "--prefix", "waf/", "--require-stages", "ring=canary:1s")
    start = cluster.run_epilog("apply", "--prefix", "waf/", cluster.write_file("waf.yaml", "rule: new\n"),
                               "--only", "ring=canary", "--wait", "--timeout", "10s", check=False)
    status = cluster.send_request("till", "GET", "/v1/kv/waf/rule").status
    time.sleep(1.5)
    finish = cluster.run_epilog("rollout", "finish", "--prefix", "waf/", check=False)
    if start.returncode == 0 and status != 200:
        return f"--wait exited with 0, the canary's only server answers {status}, and the finish exited with {finish.returncode}"


run_reproducer(find_violation)
