#!/usr/bin/env python3
# The nginx Lua module's token is revoked, so its workers keep their last rules without a time limit. `put --wait` and
# `status --stale` still pass.
# Expected: --wait fails, or nginx no longer admits the blocked address. --control does not revoke the token.
import time

from lib.proxies import IS_CONTROL, get_proxy_body, get_proxy_status, require_condition, run_reproducer


def find_violation(cluster):
    token = cluster.create_token("nginx", "--read", "edge/")
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_lua_nginx("replica-1", token=token)
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_epilog("token", "revoke", "nginx", "--yes")
        time.sleep(2)
    result = cluster.run_epilog("put", "edge/block/127.0.1.1", "abuse", "--wait", "--timeout", "15s", check=False)
    time.sleep(12)
    status_result = cluster.run_epilog("status", "--stale", check=False)
    if result.returncode == 0 and get_proxy_status("127.0.1.1") == 200:
        return f"--wait passed, status --stale exits with {status_result.returncode}, and nginx admits the address 12 s later"


run_reproducer(find_violation)
