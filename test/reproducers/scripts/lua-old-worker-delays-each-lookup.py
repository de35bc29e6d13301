#!/usr/bin/env python3
# A streaming response calls get_rules for each of its messages, as nginx-lua.md advises. The first of two endpoints
# hangs, the worker has moved to the second, and nginx reloads during the response.
# Expected: a lookup takes milliseconds. --control omits the reload. The module comes from lua/ in the working directory.
import signal
import threading
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, Cluster, get_proxy_body, require_condition, run_reproducer, send_http

CONTENT = """if ngx.var.uri ~= "/stream" then return ngx.say(rules:get_value("edge/routes/shop.test")) end
    ngx.sleep(3)
    for _ = 1, 6 do
        ngx.update_time()
        local start = ngx.now()
        require("epilog").get_rules("edge/")
        ngx.update_time()
        ngx.say(string.format("%.3f", ngx.now() - start))
        ngx.sleep(0.1)
    end"""


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_follower("server-1", cluster.create_token("servers", "--join", "replica-1"), "replica-1")
    nginx = cluster.start_lua_nginx("server-1,replica-1", 'site = "replica-1",', content=CONTENT)
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    cluster.processes["server-1"].send_signal(signal.SIGSTOP)
    time.sleep(6)
    if not IS_CONTROL:
        threading.Timer(0.5, nginx.send_signal, [signal.SIGHUP]).start()
    response = send_http(PROXY_PORT, "/stream", timeout=60)
    durations = sorted(map(float, response.body.split()))
    print("seconds per lookup:", durations)
    median = durations[len(durations) // 2]
    return f"the median lookup in the old worker took {median} s" if median > 0.2 else None


run_reproducer(find_violation)
