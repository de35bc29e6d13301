#!/usr/bin/env python3
"""A Redis MGET and an etcd Range keep sending tens of MB 3 s after their token's revocation. --control uses HTTP's /v1/read, which ends."""
import contextlib
import json
import os
import socket
import time

from lib.fleet import IS_CONTROL, encode_base64, report_result, require_client, start_fleet
from lib.namespace_cluster import enter_namespace

REDIS_PORT, KEYS = 16379, [f"s/{number:07}" for number in range(5000)]
enter_namespace()
with start_fleet(1, 0, "--resp", f"127.0.0.1:{REDIS_PORT}") as deployment:
    (deployment.directory / "input.jsonl").write_text("".join(json.dumps({"key": key, "value": os.urandom(2048).hex()}) + "\n" for key in KEYS))
    require_client(deployment, "v1", "import", "--prefix", "s/", "input.jsonl")
    token, port = require_client(deployment, "v1", "token", "create", "reader", "--read", "s/").strip(), deployment.http_ports["v1"]

    def encode_post(path, authorization, body):
        body = json.dumps(body)
        return f"POST {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: {authorization}\r\nContent-Length: {len(body)}\r\n\r\n{body}"

    def encode_command(*words):
        return f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)

    requests = {port: encode_post("/v1/read", f"Bearer {token}", {"keys": KEYS})} if IS_CONTROL else {
        port + 200: encode_post("/v3/kv/range", token, {"key": encode_base64("s/"), "range_end": encode_base64("s0")}),
        REDIS_PORT: encode_command("AUTH", token) + encode_command("MGET", *KEYS) + encode_command("QUIT")}
    connections, sizes = {}, {}
    for request_port, request in requests.items():
        connection = connections[request_port] = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.connect(("127.0.0.1", request_port))
        connection.sendall(request.encode())
    time.sleep(1)
    require_client(deployment, "v1", "token", "revoke", "reader")
    time.sleep(3)
    for request_port, connection in connections.items():
        sizes[request_port] = 0
        with contextlib.suppress(OSError):
            while data := connection.recv(1 << 20):
                sizes[request_port] += len(data)
    report_result(max(sizes.values()) > 10 << 20, f"bytes received after the revocation, by port: {sizes}")
