#!/usr/bin/env python3
# Nine nginx servers follow 15 prefixes each at a follower (135 registrations), under 20 writes a second. No
# registration changes. Expected (registry/stored.go, Stored): the upstream does not rewrite its registry, of which it
# sends each version to the voters. --control runs eight servers (120 registrations).
import json
import os
import subprocess
import time

from lib.proxies import CHECKOUT, IS_CONTROL, Cluster, require_condition, run_reproducer, send_http

SERVER_COUNT = 8 if IS_CONTROL else 9
PREFIXES = [f"edge/{number}/" for number in range(15)]
FIRST_PORT = 8100


def start_server(cluster: Cluster, number: int, modules: str) -> None:
    directory = cluster.directory / f"nginx-{number}"
    directory.mkdir()
    calls = "\n".join(f'require("epilog").follow_prefix {{ prefix = "{prefix}", token_file = "{cluster.directory}/nginx.token", '
                      f'endpoints = {{ "{cluster.get_endpoint("server-1")}" }} }}' for prefix in PREFIXES)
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
    require_condition(lambda: send_http(FIRST_PORT + number).body == "pool-a", 20, "nginx serves pool-a")


def find_violation(cluster: Cluster) -> str | None:
    cluster.write_file("nginx.token", cluster.create_token("edge", "--read", "edge/"))
    cluster.run_epilog("put", "edge/0/shop.test", "pool-a", "--wait")
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("server-1", token, "replica-1")
    version = subprocess.run(["nginx", "-V"], capture_output=True, text=True).stderr
    modules = os.environ.get("NGINX_MODULES") or version.split("--modules-path=")[1].split()[0]
    for number in range(SERVER_COUNT):
        start_server(cluster, number, modules)
    cluster.run_epilog("put", "edge/0/shop.test", "pool-b", "--wait")
    time.sleep(5)

    def read_revision() -> int:
        return json.loads(cluster.read_file("replica-1/renderers.json"))["revision"]

    first_revision, deadline = read_revision(), time.monotonic() + 15
    while time.monotonic() < deadline:
        cluster.put_value("edge/1/counter", str(time.time()))
        time.sleep(0.05)
    write_count = read_revision() - first_revision
    return f"the upstream rewrote its registry {write_count} times in 15 s" if write_count > 2 else None


run_reproducer(find_violation)
