#!/usr/bin/env python3
# A reload changes nginx's `user`, and its /proc has hidepid=2. A connection from before it sends its request after
# --wait has confirmed a block, and the lookup is in set_by_lua. Expected: no admission of the blocked address.
# --control mounts /proc without hidepid. It needs real root.
import os
import signal
import socket
import time
from pathlib import Path

from lib.proxies import IS_CONTROL, PROXY_PORT, Cluster, get_proxy_body, get_proxy_status, require_condition, run_reproducer

ADDRESS = "127.0.1.1"
SET_PHASE = """location / { set_by_lua_block $is_blocked {
    return require("epilog").get_rules("edge/"):match_cidr("edge/block/", ngx.var.remote_addr) and "1" or "0" }
    if ($is_blocked) { return 403; } return 200 pool-a; } location /unused {"""


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    for directory in (cluster.directory, *cluster.directory.parents[:3]):
        if not directory.stat().st_mode & 0o001:
            directory.chmod(directory.stat().st_mode | 0o005)
    (cluster.directory / "cache").mkdir()
    (cluster.directory / "cache").chmod(0o777)
    cluster.start_lua_nginx("replica-1", f'cache_directory = "{cluster.directory}/cache", is_registered = false,')
    cluster.stop_process("nginx")
    (cluster.directory / "nginx.token").chmod(0o644)
    configuration = cluster.read_file("nginx.conf").replace("location / {", SET_PHASE).replace("is_registered = false,", "")
    cluster.write_file("nginx.conf", configuration.replace("user root;", "user daemon;"))
    # The new PID namespace keeps the mount options from any other /proc.
    script = f'mount -t proc -o hidepid={0 if IS_CONTROL else 2} proc /proc && exec nginx -p "$PWD" -e error.log -c nginx.conf'
    parent_id = cluster.start_process("nginx", "unshare", "--mount", "--pid", "--fork", "sh", "-c", script).pid
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    time.sleep(1)
    with socket.create_connection(("127.0.0.1", PROXY_PORT), source_address=(ADDRESS, 0)) as connection:
        time.sleep(0.5)
        cluster.write_file("nginx.conf", configuration.replace("user root;", "user nobody nogroup;"))
        os.kill(int(Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text()), signal.SIGHUP)
        time.sleep(3)
        cluster.run_epilog("put", f"edge/block/{ADDRESS}", "abuse", "--wait")
        require_condition(lambda: get_proxy_status(ADDRESS) == 403, 1, "a new connection is blocked")
        connection.sendall(b"GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n")
        status_line = connection.recv(4096).split(b"\r\n")[0].decode()
    return f"a request from the confirmed blocked address got {status_line}" if " 200 " in status_line else None


run_reproducer(find_violation)
