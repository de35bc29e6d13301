#!/usr/bin/env python3
# 66 nginx servers with 15 prefixes each (990 of the 1,024 registrations) start together at a follower, under 20 writes
# a second. Expected: the follower stays within 3 s, and waits pass. --control sets is_registered = false.
# $SERVER_COUNT and $LUA_OPTIONS vary the case.
import json
import os
import subprocess
import threading
import time

from lib.proxies import CHECKOUT, IS_CONTROL, Cluster, run_reproducer, send_http

SERVER_COUNT = int(os.environ.get("SERVER_COUNT", 66))
OPTIONS = "is_registered = false," if IS_CONTROL else os.environ.get("LUA_OPTIONS", "ephemeral = 3,")
PREFIXES = [f"edge/{number}/" for number in range(15)]
FIRST_PORT = 8100


def start_server(cluster: Cluster, number: int, modules: str) -> None:
    directory = cluster.directory / f"nginx-{number}"
    directory.mkdir()
    calls = "\n".join(f'require("epilog").follow_prefix {{ prefix = "{prefix}", token_file = "{cluster.directory}/nginx.token", '
                      f'{OPTIONS} endpoints = {{ "{cluster.get_endpoint("server-1")}" }} }}' for prefix in PREFIXES)
    (directory / "follow.lua").write_text(calls)
    paths = "".join(f"{name}_temp_path temp;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""load_module {modules}/ndk_http_module.so;
        load_module {modules}/ngx_http_lua_module.so;
        daemon off; user root; pid nginx.pid; events {{}}
        http {{ access_log off; {paths} lua_package_path "{CHECKOUT}/lua/?.lua;;";
            {os.environ.get("NGINX_HTTP_LINES", "")}
            init_worker_by_lua_file follow.lua;
            server {{ listen 127.0.0.1:{FIRST_PORT + number}; location / {{ content_by_lua_block {{
                ngx.say(require("epilog").get_rules("edge/0/"):get_value("edge/0/shop.test")) }} }} }} }}""")
    cluster.start_process(f"nginx-{number}", "nginx", "-p", directory, "-e", "error.log", "-c", "nginx.conf")


def find_violation(cluster: Cluster) -> str | None:
    cluster.write_file("nginx.token", cluster.create_token("edge", "--read", "edge/"))
    cluster.run_epilog("put", "edge/0/shop.test", "pool-a", "--wait")
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("server-1", token, "replica-1")
    version = subprocess.run(["nginx", "-V"], capture_output=True, text=True).stderr
    modules = os.environ.get("NGINX_MODULES") or version.split("--modules-path=")[1].split()[0]
    for number in range(SERVER_COUNT):
        start_server(cluster, number, modules)
    is_stopped = threading.Event()

    def write_counter() -> None:
        while not is_stopped.wait(0.05):
            cluster.put_value("edge/1/counter", str(time.time()))

    writer = threading.Thread(target=write_counter)
    writer.start()
    start, late_failure_count, max_staleness_ms = time.monotonic(), 0, 0
    while (elapsed := time.monotonic() - start) < 30:
        result = cluster.run_epilog("put", "edge/0/shop.test", elapsed, "--wait", "--timeout", "3s", check=False, quiet=True)
        response = send_http(cluster.http_ports["server-1"], "/v1/kv/edge/0/shop.test",
                             {"Authorization": f"Bearer {cluster.deployment.token}"})
        staleness_ms = int(response.headers.get("Epilog-Staleness-Ms", 0))
        registry = json.loads(cluster.read_file("server-1/renderers.json"))
        print(f"{elapsed:.0f} s: exit {result.returncode}, staleness {staleness_ms} ms, "
              f"{len(registry['renderers'] or [])} registrations, revision {registry['revision']}", flush=True)
        late_failure_count += elapsed > 20 and result.returncode != 0
        max_staleness_ms = max(max_staleness_ms, staleness_ms)
        time.sleep(1)
    is_stopped.set()
    writer.join()
    if late_failure_count or max_staleness_ms > 3000:
        return f"{late_failure_count} waits failed after 20 s, and the follower was up to {max_staleness_ms} ms stale"
    return None


run_reproducer(find_violation)
