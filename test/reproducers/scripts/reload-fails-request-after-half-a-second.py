#!/usr/bin/env python3
# A reload (SIGHUP) waits only for HTTP requests that are already 0.5 s old when it looks. A request that began just
# before the signal, here a download of 2 s, is cut off after about 0.7 s.
# Expected: "no read fails", and a long HTTP request "has 6 s to finish" (docs/reference/nodes.md, Reloading a node).
# --control starts the same download 0.7 s before the signal.
import contextlib
import http.client
import os
import signal
import socket
import time

from lib.upgrade import IS_CONTROL, require_condition, run_reproducer

VALUE_SIZE, DURATION = 4 << 20, 2


def find_violation(cluster):
    index = cluster.put_value("geo.mmdb", os.urandom(VALUE_SIZE // 2).hex())
    cluster.send_request("replica-1", "GET", f"/v1/kv/started?min_index={index}")
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_http_port("replica-1"), timeout=20)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    connection.request("GET", "/v1/kv/geo.mmdb", headers={"Authorization": f"Bearer {cluster.token}"})
    response, start_time, size, is_signaled = connection.getresponse(), time.monotonic(), 0, False
    with contextlib.suppress(OSError, http.client.HTTPException):
        while chunk := response.read(32 << 10):
            size += len(chunk)
            if not is_signaled and time.monotonic() - start_time >= (0.7 if IS_CONTROL else 0):
                cluster.processes["replica-1"].send_signal(signal.SIGHUP)
                is_signaled = True
            time.sleep(max(0, start_time + DURATION * size / VALUE_SIZE - time.monotonic()))
    duration = time.monotonic() - start_time
    require_condition(lambda: "took over from" in cluster.read_log("replica-1"), 60, "the reload")
    if size != VALUE_SIZE:
        return f"the GET ended after {duration:.1f} s with {size} of {VALUE_SIZE} bytes"


run_reproducer(find_violation, voter_count=1, replica_count=1)
