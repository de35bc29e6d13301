"""Shared code of the upgrade and reload reproducers. Each node has its own binary path and configuration file."""

import collections
import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from lib.namespace_cluster import enter_namespace, wait_until
from lib.releases import build_release

IS_CONTROL = "--control" in sys.argv
Response = collections.namedtuple("Response", "status body headers")


class SetupError(Exception):
    pass


def require_condition(predicate, timeout, description):
    if not (result := wait_until(predicate, timeout)):
        raise SetupError(f"timeout of {timeout} s: {description}")
    return result


class RedisConnection:
    """Returns an error reply as a RedisError, and raises ConnectionError at the end of the connection."""

    def __init__(self, port, token=None, timeout=20):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.reader = self.socket.makefile("rb")
        if token and (reply := self.call("AUTH", token)) != "OK":
            raise SetupError(f"AUTH returned {reply}")

    @staticmethod
    def encode_command(*arguments):
        parts = [a if isinstance(a, bytes) else str(a).encode() for a in arguments]
        return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the server closed the connection")
        kind, text = line[:1], line[1:-2].decode(errors="replace")
        if kind == b"$":
            return None if text == "-1" else self.reader.read(int(text) + 2)[:-2].decode(errors="replace")
        if kind == b"*":
            return None if text == "-1" else [self.read_reply() for _ in range(int(text))]
        return RedisError(text) if kind == b"-" else int(text) if kind == b":" else text

    def call(self, *arguments):
        self.socket.sendall(self.encode_command(*arguments))
        return self.read_reply()


class RedisError(str):
    pass


class Cluster:
    """A release is "old" (2d8a7d4), "new", or the path of a program."""

    def __init__(self, release, voter_count, replica_count, settings=None):
        self.directory = Path(tempfile.mkdtemp(dir=os.environ["REPRO_DIRECTORY"]))
        self.client_release, self.processes, self.releases, self.settings = release, {}, {}, {}
        self.voters = [f"voter-{i}" for i in range(1, voter_count + 1)]
        self.replicas = [f"replica-{i}" for i in range(1, replica_count + 1)]
        self.ports, self.followers, self.token = {}, [], ""
        flags = []
        for flag, names in (("voters", self.voters), ("sites", self.replicas)):
            if names:
                rows = "".join(f"{name},{self.get_peer_address(name)}\n" for name in names)
                flags += [f"--{flag}", self.write_file(f"{flag}.csv", "name,address\n" + rows)]
        self.run_epilog("init", "--dir", "deployment", *flags, quiet=True)
        self.token = (self.directory / "deployment/admin-token").read_text().strip()
        for name in self.nodes:
            self.configure_node(name, **(settings or {}))
        for name in self.voters:
            self.run_epilog("member", "found", "--config", self.get_config_path(name), "--data-dir", name, quiet=True)

    @property
    def nodes(self):
        return self.voters + self.replicas

    def get_binary(self, release):
        return build_release("2d8a7d4") if release == "old" else os.environ["REPRO_BINARY"] if release == "new" else release

    def get_http_port(self, name):
        return self.ports.setdefault(name, 14000 + 10 * len(self.ports))

    def get_redis_port(self, name):
        return self.get_http_port(name) + 1

    def get_etcd_port(self, name):
        return self.get_http_port(name) + 2

    def get_peer_address(self, name):
        return f"127.0.0.1:{self.get_http_port(name) + 4}"

    def get_endpoint(self, name):
        return f"127.0.0.1:{self.get_http_port(name)}"

    def get_config_path(self, name):
        return self.directory / ("followers" if name in self.followers else "deployment/nodes") / name / "epilog.yaml"

    def write_file(self, name, content):
        (self.directory / f"{name}.tmp").write_text(content)
        os.replace(self.directory / f"{name}.tmp", self.directory / name)
        return name

    def configure_node(self, name, /, **changes):
        """Rewrites the node's epilog.yaml. A value of None removes a setting."""
        defaults = {"http": self.get_endpoint(name), "resp": f"127.0.0.1:{self.get_redis_port(name)}",
                    "etcd": f"127.0.0.1:{self.get_etcd_port(name)}", "etcd-mode": "linearizable"}
        if name not in self.followers:
            defaults["address"] = self.get_peer_address(name)
        settings = self.settings.setdefault(name, defaults)
        settings.update({key.replace("_", "-"): value for key, value in changes.items()})
        self.get_config_path(name).parent.mkdir(parents=True, exist_ok=True)
        self.get_config_path(name).write_text(
            "".join(f"{key}: {json.dumps(value)}\n" for key, value in settings.items() if value is not None))

    def install_release(self, name, release):
        link = self.directory / "bin" / name / "epilog"
        link.parent.mkdir(parents=True, exist_ok=True)
        link.with_suffix(".tmp").symlink_to(os.path.abspath(self.get_binary(release)))
        os.replace(link.with_suffix(".tmp"), link)
        self.releases[name] = release

    def start_process(self, name, *command, environment=None):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), cwd=self.directory, env=environment,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return self.processes[name]

    def start_node(self, name, release=None, *flags):
        self.install_release(name, release or self.releases.get(name, self.client_release))
        role = "voter" if name in self.voters else "follower" if name in self.followers else "replica"
        return self.start_process(name, self.directory / "bin" / name / "epilog", role,
                                  "--config", self.get_config_path(name), "--data-dir", name, *flags)

    def start_follower(self, name, token, upstreams, /, **settings):
        """upstreams is a comma-separated list of node names."""
        self.followers.append(name)
        self.configure_node(name, **{
            "name": name, "upstream": ",".join(map(self.get_endpoint, upstreams.split(","))),
            "token_file": str(self.directory / self.write_file(f"{name}.token", token)), **settings})
        self.start_node(name, "new")
        self.wait_until_ready(name)

    def start_all(self):
        for name in self.nodes:
            self.start_node(name)
        require_condition(lambda: self.send_request(self.voters[0], "PUT", "/v1/kv/started?timeout=1s", b"1").status == 200,
                          60, "the first write")
        self.wait_until_ready(*self.nodes)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(30)

    def stop_all(self):
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)

    def restart_node(self, name, release=None):
        self.stop_process(name)
        self.start_node(name, release)
        self.wait_until_ready(name)

    def upgrade_voters(self):
        """Upgrades the running old voters one at a time, the leader last."""
        while old := [name for name in self.voters if name in self.processes and self.releases[name] == "old"]:
            leader = self.find_leader()
            self.restart_node(min(old, key=lambda name: name == leader), "new")
            time.sleep(1)

    def upgrade_fleet(self):
        for name in self.replicas:
            if name in self.processes and self.releases[name] == "old":
                self.restart_node(name, "new")
        self.upgrade_voters()
        self.wait_for_migration()

    def wait_for_migration(self, timeout=120):
        def is_migrated():
            result = self.run_epilog("status", release="new", nodes=self.find_leader(), check=False, quiet=True)
            return result.returncode == 0 and "Migration" not in result.stdout and "is in format 2" not in result.stdout
        require_condition(is_migrated, timeout, "the migration")

    def reload_node(self, name, timeout=70):
        """Sends SIGHUP, and returns whether the new program took over."""
        offset = len(self.read_log(name))
        self.processes[name].send_signal(signal.SIGHUP)
        require_condition(lambda: any(text in self.read_log(name)[offset:] for text in ("took over from", "handover has failed")),
                          timeout, f"the reload of {name}")
        return "took over from" in self.read_log(name)[offset:]

    def find_leader(self):
        return require_condition(lambda: next((name for name in self.voters if name in self.processes
                                               and self.get_status(name).get("is_leader")), None), 30, "a leader")

    def build_environment(self, nodes=None, token=None):
        names = nodes.split(",") if nodes else [name for name in self.voters if name in self.processes] or self.voters
        return dict(os.environ, EPILOG_TOKEN=token or self.token, EPILOG_ENDPOINTS=",".join(map(self.get_endpoint, names)))

    def run_epilog(self, *arguments, release=None, nodes=None, token=None, check=True, quiet=False, timeout=120):
        """Runs one command against the comma-separated nodes. With check, a non-zero exit code is a SetupError."""
        arguments, release = list(map(str, arguments)), release or self.client_release
        result = subprocess.run([self.get_binary(release), *arguments], env=self.build_environment(nodes, token), text=True,
                                cwd=self.directory, stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout)
        if not quiet:
            print(f"$ epilog {' '.join(arguments)}   # {release}{' at ' + nodes if nodes else ''}\n  exit {result.returncode}: "
                  f"{(result.stdout + result.stderr).strip()[:2500]}", flush=True)
        if check and result.returncode != 0:
            raise SetupError(f"epilog {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def create_token(self, name, *flags):
        return self.run_epilog("token", "create", name, *flags, quiet=True).stdout.strip()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def send_request(self, name, method, path, body=None, token=None, timeout=20, headers=None):
        """token=None selects the administrator's token, and "" sends none. The status is 0 after a connection error."""
        headers = dict(headers or {})
        if token != "":
            headers["Authorization"] = f"Bearer {token or self.token}"
        if isinstance(body, (dict, list)):
            body = json.dumps(body).encode()
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.get_http_port(name), timeout=timeout)) as connection:
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return Response(response.status, response.read().decode(errors="replace"), response.headers)
            except (OSError, http.client.HTTPException) as error:
                return Response(0, repr(error), {})

    def put_value(self, key, value, node="voter-1", query=""):
        """Returns the index of the write."""
        response = self.send_request(node, "PUT", f"/v1/kv/{key}{query}", value.encode())
        if response.status != 200:
            raise SetupError(f"PUT {key} at {node} returned {response.status}: {response.body}")
        return json.loads(response.body)["index"]

    def connect_redis(self, name, token=None):
        return RedisConnection(self.get_redis_port(name), token or self.token)

    def get_status(self, name):
        response = self.send_request(name, "GET", "/v1/status", timeout=3)
        return json.loads(response.body) if response.status == 200 else {}

    def is_ready(self, name):
        return self.send_request(name, "GET", "/readyz", timeout=3).status == 200

    def wait_until_ready(self, *names, timeout=40):
        for name in names:
            if not wait_until(lambda: self.is_ready(name), timeout):
                raise SetupError(f"{name} is not ready after {timeout} s: {self.read_log(name)[-2000:]}")


def run_reproducer(find_violation, release="new", voter_count=3, replica_count=2, settings=None):
    """Calls find_violation(cluster). Exits 1 if it returns a message, 0 if it returns None, and 2 if it raises."""
    enter_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = None
    try:
        cluster = Cluster(release, voter_count, replica_count, settings)
        cluster.start_all()
        violation = find_violation(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        if cluster:
            cluster.stop_all()
            if log_directory := os.environ.get("REPRO_LOG_DIRECTORY"):
                subprocess.run(f"mkdir -p {log_directory} && cp {cluster.directory}/*.log {log_directory}", shell=True)
    print(f"BUG: {violation}" if violation else "OK: the bug did not occur")
    sys.exit(1 if violation else 0)
