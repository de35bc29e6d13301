#!/usr/bin/env python3
"""A follower whose newest block is over 3 s old gives a write no deadline, so its own retry applies twice.

Each follower has two upstreams: HAProxy in front of the voter, and a replica. HAProxy is paused. A plain put at the follower goes to
HAProxy first, and then commits through the replica. A later put changes the key. HAProxy resumes after 15.5 minutes.
The followers were stalled for --stall-seconds before the put: 4, or 1 with --control. --both runs both kinds at once.
That is the form of --long. The default takes 150 s and shows only the missing deadline: there is no second upstream, so each put gets outcome_unknown, and must not commit
after the two minutes of a deadline. Run it in the foreground, because the kernel resumes the stopped members of an orphaned process group.
Expected: the key keeps the later value.
"""
import http.client
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.fleet import IS_CONTROL, get_http_address, get_option, get_value, report_result, require_client, require_setup, run_client, start_fleet
from lib.namespace_cluster import enter_namespace, wait_until

PROXY_ADDRESS, KEY_COUNT = "127.0.0.1:18080", 5
IS_SHORT = "--long" not in sys.argv
STALL_SECONDS = [1, 4] if "--both" in sys.argv else [1 if IS_CONTROL else get_option("stall-seconds", 4)]

enter_namespace()
with start_fleet(1, 1) as deployment:
    (deployment.directory / "haproxy.cfg").write_text(
        "defaults\n mode tcp\n timeout connect 5s\n timeout client 1h\n timeout server 1h\n"
        f"listen epilog\n bind {PROXY_ADDRESS}\n server v1 {get_http_address(deployment, 'v1')}\n")
    proxy = deployment.processes["haproxy"] = subprocess.Popen(["haproxy", "-db", "-q", "-f", deployment.directory / "haproxy.cfg"])
    require_setup(wait_until(lambda: run_client(deployment, "v1", "get", "key", "--endpoints", PROXY_ADDRESS).returncode == 0, 10), "no HAProxy")
    stalls = {f"f{seconds}-{number}": seconds for seconds in STALL_SECONDS for number in range(3)}
    for number, name in enumerate(stalls):
        deployment.http_ports[name] = 15100 + number
        deployment.processes[name] = subprocess.Popen(
            [deployment.binary, "follower", "--name", name, "--upstream", PROXY_ADDRESS if IS_SHORT else f"{PROXY_ADDRESS},{get_http_address(deployment, 'r1')}",
             "--token-file", deployment.directory / "deployment/admin-token", "--data-dir", deployment.directory / name,
             "--http", get_http_address(deployment, name)], stderr=open(deployment.directory / f"{name}.log", "a"))
        require_setup(wait_until(lambda: deployment.is_ready(name) and deployment.try_write(name), 20), f"{name} is not ready")
    time.sleep(2)
    for name in ("haproxy", *stalls):
        deployment.processes[name].send_signal(signal.SIGSTOP)
    start_time, connections = time.monotonic(), {}
    for name, seconds in stalls.items():
        time.sleep(max(0, start_time + seconds - time.monotonic()))
        for key in (f"{name}/{number}" for number in range(KEY_COUNT)):
            connections[key] = http.client.HTTPConnection(get_http_address(deployment, name), timeout=20)
            connections[key].request("PUT", f"/v1/kv/{key}?timeout=5s", "old", {"Authorization": f"Bearer {deployment.token}"})
        deployment.processes[name].send_signal(signal.SIGCONT)
    for key, connection in connections.items():
        require_setup(connection.getresponse().status == 200 or IS_SHORT, f"the put of {key} failed")
        require_client(deployment, "v1", "put", key, "new")
    deadline = time.monotonic() + get_option("pause-seconds", 130 if IS_SHORT else 930)
    while time.monotonic() < deadline:
        deployment.try_write("v1")
        time.sleep(1)
    require_setup("T (stopped)" in Path(f"/proc/{proxy.pid}/status").read_text(), "HAProxy resumed early")
    proxy.send_signal(signal.SIGCONT)
    time.sleep(5)
    reverted_keys = [key for key in connections if get_value(deployment, "v1", key, "?consistency=linearizable") != "new"]
    report_result(reverted_keys, f"{len(reverted_keys)} of {len(connections)} puts applied over a later value: {reverted_keys}")
