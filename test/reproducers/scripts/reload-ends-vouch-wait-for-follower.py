#!/usr/bin/env python3
"""A reload of a replica ends a vouch's wait for the writes that a running follower is sending to that replica.

The follower reaches site-1 through a TCP proxy that carries --mbit=N (default 5) toward it. It holds --mb=N (default 20) MB
of writes that every other node has lost. Expected: the vouch keeps them. --control omits the five reloads.
"""
import base64
import contextlib
import os
import shutil
import signal
import socket
import sys
import threading
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import ArchiveFleet, run_scenario

PROXY_PORT = 14950


def get_option(name: str, default: float) -> float:
    return next((float(a.split("=")[1]) for a in sys.argv if a.startswith(f"--{name}=")), default)


def copy_bytes(source: socket.socket, destination: socket.socket, mbit: float) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            time.sleep(len(data) * 8 / mbit / 1e6 if mbit else 0)
            destination.sendall(data)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket, target_port: int) -> None:
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for arguments in ((client, server, get_option("mbit", 5)), (server, client, 0)):
            arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def check_write(fleet: ArchiveFleet) -> str | None:
    fleet.start_all()
    nodes = list(fleet.http_ports)
    token = fleet.run_split("token", "create", "servers", "--join", "site-1", "--yes", node="voter-1")[1]
    (fleet.directory / "join.token").write_text(token)
    fleet.wait_for_index(nodes, fleet.put_key("voter-1", "routes/api", "old"))
    fleet.stop_nodes(["site-1"])
    shutil.copytree(fleet.directory / "site-1", fleet.directory / "site-1.image")
    fleet.start_nodes(["site-1"])
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=run_proxy, args=(listener, fleet.http_ports["site-1"]), daemon=True).start()
    fleet.http_ports["follower"] = 14900
    fleet.start_process("follower", "follower", "--upstream", f"127.0.0.1:{PROXY_PORT}", "--token-file", "join.token",
                        "--data-dir", "follower", "--http", fleet.get_endpoint("follower"))
    require(wait_until(lambda: fleet.is_ready("follower"), 30), "the follower is not ready")
    for number in range(int(get_option("mb", 20) * 10)):
        fleet.put_key("voter-1", f"feed/{number}", base64.b64encode(os.urandom(75000)).decode())
    index = fleet.put_key("voter-1", "routes/api", "new")
    fleet.wait_for_index(["follower"], index)
    fleet.kill_nodes(nodes)
    for name in nodes:
        fleet.erase_data(name)
    shutil.move(fleet.directory / "site-1.image", fleet.directory / "site-1")
    time.sleep(4)
    fleet.start_nodes(["site-1"])
    require(wait_until(lambda: fleet.get_status("site-1"), 20), "site-1 did not start")
    time.sleep(2)
    print(f"the follower has index {index}; site-1 has {fleet.get_status('site-1')['applied_index']} at the vouch")
    fleet.require_cli("member", "vouch", "--yes", *fleet.build_voter_flags("voter-1"))
    fleet.start_nodes(["voter-1"])
    start_time = time.monotonic()
    time.sleep(get_option("delay", 13))
    for _ in range(0 if IS_CONTROL else 5):  # Each reload is a race between the next poll and the next announcement.
        time.sleep(3.3)
        fleet.processes["site-1"].send_signal(signal.SIGHUP)
    require(wait_until(lambda: fleet.try_write("voter-1"), 150), "writes did not resume")
    print(f"writes resumed after {time.monotonic() - start_time:.1f} s")
    print(fleet.run_cli("audit", node="voter-1")[1].splitlines()[1])
    fleet.wait_for_index(list(fleet.http_ports), fleet.put_key("voter-1", "marker", "1"))
    print("saved:", [str(path.relative_to(fleet.directory)) for path in fleet.directory.glob("*/lost-writes-*")])
    if fleet.read_key("voter-1", "routes/api", "consistency=linearizable")[1] == "old":
        return "the vouch has lost a write that the follower was offering"
    require(fleet.read_key("voter-1", "routes/api")[1] == "new", "the voter does not serve routes/api")
    return None


run_scenario(check_write, voter_count=1, site_count=1)
