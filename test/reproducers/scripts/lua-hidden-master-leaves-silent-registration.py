#!/usr/bin/env python3
# nginx runs with a /proc of its own that has hidepid=2, as with systemd's ProtectProc=invisible, and its workers run as
# nobody. The operator changes cache_directory, and reloads while the prefix gets writes.
# Expected: later waits pass, since nginx is current. --control mounts /proc without hidepid. It needs real root.
import os
import signal
import threading
import time
from pathlib import Path

from lib.proxies import IS_CONTROL, Cluster, get_proxy_body, require_condition, run_reproducer


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    for directory in (cluster.directory, *cluster.directory.parents[:3]):
        if not directory.stat().st_mode & 0o001:
            directory.chmod(directory.stat().st_mode | 0o005)
    for name in ("cache-1", "cache-2"):
        (cluster.directory / name).mkdir()
        (cluster.directory / name).chmod(0o777)
    cluster.start_lua_nginx("replica-1", f'cache_directory = "{cluster.directory}/cache-1", is_registered = false,')
    cluster.stop_process("nginx")
    (cluster.directory / "nginx.token").chmod(0o644)
    configuration = cluster.read_file("nginx.conf").replace("user root;", "user nobody nogroup;")
    cluster.write_file("nginx.conf", configuration := configuration.replace("is_registered = false,", ""))
    # The new PID namespace keeps the mount options from any other /proc.
    script = f'mount -t proc -o hidepid={0 if IS_CONTROL else 2} proc /proc && exec nginx -p "$PWD" -e error.log -c nginx.conf'
    parent = cluster.start_process("nginx", "unshare", "--mount", "--pid", "--fork", "sh", "-c", script).pid
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    is_stopped = threading.Event()

    def write_blocks() -> None:
        while not is_stopped.wait(0.05):
            cluster.put_value("edge/block/192.0.2.1", str(time.time()))

    writer = threading.Thread(target=write_blocks)
    writer.start()
    time.sleep(2)
    cluster.write_file("nginx.conf", configuration.replace("cache-1", "cache-2"))
    os.kill(int(Path(f"/proc/{parent}/task/{parent}/children").read_text()), signal.SIGHUP)
    time.sleep(3)
    is_stopped.set()
    writer.join()
    time.sleep(12)
    result = cluster.run_epilog("put", "edge/routes/shop.test", "pool-b", "--wait", "--timeout", "5s", check=False)
    require_condition(lambda: get_proxy_body() == "pool-b", 1, "nginx serves pool-b")
    status = cluster.run_epilog("status", "--site", "replica-1", quiet=True).stdout
    print(*(line for line in status.splitlines() if "#lua-" in line), sep="\n")
    return "nginx is current, but --wait fails for the registration from before its reload" if result.returncode else None


run_reproducer(find_violation)
