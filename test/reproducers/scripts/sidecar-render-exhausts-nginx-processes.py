#!/usr/bin/env python3
# As render-reloads-accumulate-nginx-workers, with render in its own PID namespace. A FIFO stands for `docker kill -s HUP`.
# Expected: nginx keeps answering. --control shares nginx's PID namespace.
import os
import resource
import signal
import socket
import threading
import time

from lib.proxies import IS_CONTROL, PROBE_PORT, PROXY_PORT, run_reproducer, send_http

WORKER_COUNT, BACKEND_PORT = 32, 9001


def serve_streams(listener, connections):
    while True:
        connections.append(listener.accept()[0])
        connections[-1].sendall(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: 1\n\n")


def forward_reloads(cluster):
    while True:
        cluster.read_file("reload.fifo")
        cluster.processes["nginx"].send_signal(signal.SIGHUP)


def find_violation(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    connections = []
    threading.Thread(target=serve_streams, daemon=True,
                     args=(socket.create_server(("127.0.0.1", BACKEND_PORT), backlog=512), connections)).start()
    cluster.run_epilog("put", "routes/shop.test", "pool-0", "--wait")
    cluster.run_epilog("render", *cluster.ROUTES_RENDER, "--once", nodes="replica-1")
    # With reuseport, the streams spread over the workers.
    cluster.start_nginx(cluster.ROUTES_NGINX + f"""server {{ listen 127.0.0.1:8081 reuseport; location / {{
        proxy_pass http://127.0.0.1:{BACKEND_PORT}; proxy_buffering off; proxy_read_timeout 1h; }} }}""",
                        f"worker_processes {WORKER_COUNT};")
    os.mkfifo(cluster.directory / "reload.fifo")
    threading.Thread(target=forward_reloads, args=(cluster,), daemon=True).start()
    if not IS_CONTROL:
        wrapper = cluster.directory / cluster.write_file("sidecar", f'#!/bin/sh\nexec unshare --pid --fork --mount-proc {cluster.binary} "$@"\n')
        wrapper.chmod(0o755)
        cluster.binary = wrapper
    cluster.start_render(*cluster.ROUTES_RENDER, "--reload", "echo > reload.fifo", "--probe", f"http://127.0.0.1:{PROBE_PORT}/")
    deadline = time.monotonic() + 140
    for change in range(1, 46):
        for _ in range(100):
            connections.append(socket.create_connection(("127.0.0.1", 8081), timeout=5))
            connections[-1].sendall(b"GET /events HTTP/1.1\r\nHost: shop.test\r\n\r\n")
        time.sleep(0.2)
        result = cluster.run_epilog("put", "routes/shop.test", f"pool-{change}", "--wait", "--timeout", "5s", check=False, quiet=True)
        process_count = len(cluster.list_nginx_workers())
        print(f"change {change}: --wait exits with {result.returncode}, nginx has {process_count} workers", flush=True)
        if all(send_http(port, timeout=5).status == 0 for port in (PROXY_PORT, PROBE_PORT)):
            return f"after {change} changes nginx has {process_count} old workers and answers no request"
        if time.monotonic() > deadline:
            break


run_reproducer(find_violation)
