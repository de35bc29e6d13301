"""Redis and etcd listeners, and their clients, for a Deployment from lib.namespace_cluster."""

import json
import os
import socket
import sys
import traceback

from lib.namespace_cluster import wait_until

IS_CONTROL = "--control" in sys.argv


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_exception


def require(condition, message):
    if not condition:
        print(f"setup error: {message}")
        sys.exit(2)


def report_result(failures, success_message):
    print("\n".join(failures) or success_message)
    sys.exit(1 if failures else 0)


def get_etcd_address(deployment, name):
    return f"127.0.0.1:{deployment.http_ports[name] + 200}"


def get_resp_address(deployment, name):
    return f"127.0.0.1:{deployment.http_ports[name] + 300}"


def start_node(deployment, name, *flags, etcd_mode="linearizable"):
    deployment.start_node(name, "--etcd", get_etcd_address(deployment, name), "--etcd-mode", etcd_mode,
                          "--resp", get_resp_address(deployment, name), *flags)


def wait_until_ready(deployment):
    require(wait_until(lambda: all(map(deployment.is_ready, deployment.http_ports)), 40), "the nodes did not become ready")


def start_nodes(deployment, *flags, replica_etcd_mode="linearizable"):
    for name in deployment.http_ports:
        start_node(deployment, name, *flags, etcd_mode="linearizable" if name in deployment.voter_names else replica_etcd_mode)
    wait_until_ready(deployment)


def put_key(deployment, name, key, value):
    """Returns the index of the write."""
    status, body = deployment.send_request(name, "PUT", f"/v1/kv/{key}", value.encode())
    require(status == 200, f"the put of {key} returned {status}: {body}")
    return json.loads(body)["index"]


def encode_command(command):
    arguments = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in command]
    return b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)


class RespConnection:
    """A RESP2 client. An error reply is returned as a string that starts with "-"."""

    def __init__(self, address, token=None):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.reader = self.socket.makefile("rb")
        if token:
            require(self.send_command("AUTH", token) == "+OK", "AUTH failed")

    def read_reply(self):
        line = self.reader.readline().decode("latin-1").rstrip("\r\n")
        if line[0] in "+-":
            return line
        number = int(line[1:])
        if line[0] == ":":
            return number
        if number < 0:
            return None
        return self.reader.read(number + 2)[:-2].decode("latin-1") if line[0] == "$" else [self.read_reply() for _ in range(number)]

    def send_pipeline(self, commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))
        return [self.read_reply() for _ in commands]

    def send_command(self, *command):
        return self.send_pipeline([command])[0]
