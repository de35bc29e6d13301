"""Shared code of the follower reproducers: voters, two replicas, followers and the command line."""

import collections
import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until

IS_CONTROL = "--control" in sys.argv
Response = collections.namedtuple("Response", "status body headers")


class SetupError(Exception):
    pass


class Cluster:
    def __init__(self, deployment):
        self.deployment, self.directory = deployment, deployment.directory
        self.http_ports, self.processes = dict(deployment.http_ports), {}
        self.admin_token = deployment.token

    def get_endpoint(self, name):
        """name is that of a node, or already an address."""
        return f"127.0.0.1:{self.http_ports[name]}" if name in self.http_ports else name

    def allocate_port(self, name):
        return self.http_ports.setdefault(name, 15000 + len(self.http_ports))

    def get_redis_port(self, name):
        return self.http_ports[name] + 2000

    def get_etcd_port(self, name):
        return self.http_ports[name] + 3000

    def list_listener_flags(self, name):
        return ["--resp", f"127.0.0.1:{self.get_redis_port(name)}",
                "--etcd", f"127.0.0.1:{self.get_etcd_port(name)}", "--etcd-mode", "linearizable"]

    def build_environment(self, nodes="voter-1", token=None):
        return dict(os.environ, EPILOG_TOKEN=token or self.admin_token,
                    EPILOG_ENDPOINTS=",".join(map(self.get_endpoint, nodes.split(","))))

    def run_epilog(self, *arguments, nodes="voter-1", token=None, check=True, quiet=False, timeout=120):
        """Runs one command against the comma-separated nodes. With check, a non-zero exit code is a SetupError."""
        arguments = list(map(str, arguments))
        result = subprocess.run([self.deployment.binary, *arguments], env=self.build_environment(nodes, token),
                                cwd=self.directory, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
        if not quiet:
            location = "" if nodes == "voter-1" else f"   # at {nodes}"
            print(f"$ epilog {' '.join(arguments)}{location}\n  exit {result.returncode}: "
                  f"{(result.stdout + result.stderr).strip()[:1500]}", flush=True)
        if check and result.returncode != 0:
            raise SetupError(f"epilog {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def create_token(self, name, *flags):
        print(f"$ epilog token create {name} {' '.join(flags)}", flush=True)
        return self.run_epilog("token", "create", name, *flags, "--yes", quiet=True).stdout.strip()

    def add_follower_site(self, site, *prefixes):
        self.run_epilog("site", "add", site, "--follower", *(f"--prefix={prefix}" for prefix in prefixes), "--yes")

    def write_file(self, name, content):
        (self.directory / f"{name}.tmp").write_text(content)
        os.replace(self.directory / f"{name}.tmp", self.directory / name)
        return name

    def start_process(self, name, *command, environment=None):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), cwd=self.directory, env=environment,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return self.processes[name]

    def start_follower(self, name, token, upstreams, *flags, server_name=None, ready_timeout=30):
        """upstreams is comma-separated. The token file is NAME.token. With ready_timeout=0 it returns at once."""
        self.allocate_port(name)
        self.start_process(
            name, self.deployment.binary, "follower", "--name", server_name or name, "--data-dir", name,
            "--upstream", ",".join(map(self.get_endpoint, upstreams.split(","))),
            "--token-file", self.write_file(f"{name}.token", token), "--http", self.get_endpoint(name),
            *self.list_listener_flags(name), *flags)
        if ready_timeout and not wait_until(lambda: self.is_ready(name), ready_timeout):
            raise SetupError(f"follower {name} is not ready after {ready_timeout} s: {self.read_log(name)[-1500:]}")

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(30)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def send_request(self, name, method, path, body=None, token=None, timeout=20, headers=None):
        """token=None selects the administrator's token, and "" sends none. The status is 0 after a connection error."""
        headers = dict(headers or {})
        if token != "":
            headers["Authorization"] = f"Bearer {token or self.admin_token}"
        if isinstance(body, (dict, list)):
            body = json.dumps(body).encode()
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.http_ports[name], timeout=timeout)) as connection:
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return Response(response.status, response.read().decode(errors="replace"), response.headers)
            except (OSError, http.client.HTTPException) as error:
                return Response(0, repr(error), {})

    def put_value(self, key, value, node="voter-1"):
        """Returns the index of the write."""
        response = self.send_request(node, "PUT", f"/v1/kv/{key}", value.encode())
        if response.status != 200:
            raise SetupError(f"PUT {key} at {node} returned {response.status}: {response.body}")
        return json.loads(response.body)["index"]

    def get_status(self, name):
        response = self.send_request(name, "GET", "/v1/status", timeout=3)
        return json.loads(response.body) if response.status == 200 else {}

    def is_ready(self, name):
        return self.send_request(name, "GET", "/readyz", timeout=3).status == 200


def run_reproducer(find_violation, voter_count=3, replica_count=2, node_flags=()):
    """Calls find_violation(cluster). Exits 1 if it returns a message, 0 if it returns None, and 2 if it raises."""
    enter_namespace()
    voters = {f"voter-{i}": f"127.0.0.1:{14900 + 2 * i}" for i in range(1, voter_count + 1)}
    replicas = {f"replica-{i}": f"127.0.0.1:{14950 + 2 * i}" for i in range(1, replica_count + 1)}
    try:
        with create_deployment(voters, replicas) as deployment:
            cluster = Cluster(deployment)
            for name in deployment.http_ports:
                deployment.start_node(name, *cluster.list_listener_flags(name), *node_flags)
            if not wait_until(lambda: deployment.try_write("voter-1") and all(map(deployment.is_ready, deployment.http_ports)), 60):
                raise SetupError("the cluster did not form: " + deployment.read_log("voter-1")[-500:])
            try:
                violation = find_violation(cluster)
            finally:
                for name in list(cluster.processes):
                    cluster.stop_process(name, signal.SIGKILL)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the bug did not occur")
    sys.exit(1 if violation else 0)


class SlowLink:
    """A TCP proxy to a node. All responses together get at most bytes_per_second."""

    def __init__(self, cluster, name, target, bytes_per_second):
        self.target_port, self.bytes_per_second = cluster.http_ports[target], bytes_per_second
        self.next_send_time, self.sent_bytes, self.lock = 0, 0, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", cluster.allocate_port(name)))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            try:
                server.connect(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                if is_limited:
                    with self.lock:
                        self.sent_bytes += len(data)
                        self.next_send_time = max(self.next_send_time, time.monotonic()) + len(data) / self.bytes_per_second
                        send_time = self.next_send_time
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        source.close()
