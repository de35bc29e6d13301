"""A fleet in which each node has its own network namespace, joined by a router in the script's private namespace.

Needs root, unshare, nsenter, iproute2 and nftables. Run a script in a checkout's root, or set REPRO_BINARY.
REPRO_TMPFS_SIZE=8g keeps the nodes' data in memory, for a machine whose disk is busy. REPRO_LOG_DIRECTORY receives the nodes' logs.
Exit codes: 0 handled, 1 failure present, 2 set-up error."""
import collections
import contextlib
import ctypes
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def require(condition, message):
    if not condition:
        print(f"setup error: {message}", flush=True)
        sys.exit(2)


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    os._exit(2)


def enter_namespace():
    """Re-executes the script in new network and mount namespaces, after building the binary."""
    sys.excepthook = exit_on_exception
    sys.stdout.reconfigure(line_buffering=True)
    if os.environ.get("REPRO_DIRECTORY"):
        run_shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding;"
                  "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
        return
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        binary = os.path.abspath(os.environ.get("REPRO_BINARY") or Path(directory, "epilog"))
        if not os.environ.get("REPRO_BINARY"):
            subprocess.run(["go", "build", "-o", binary, "./cmd/epilog"], check=True)
        environment = {k: v for k, v in os.environ.items() if not k.startswith("EPILOG_")}
        environment.update(REPRO_DIRECTORY=directory, REPRO_BINARY=binary, PYTHONDONTWRITEBYTECODE="1")
        exit_code = subprocess.run(["unshare", "--net", "--mount", sys.executable, *sys.argv], env=environment).returncode
    sys.exit(exit_code if exit_code in (0, 1) else 2)


def run_shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


def wait_until(predicate, timeout):
    """Returns the seconds until predicate was true (at least 0.001), or None after timeout seconds."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + timeout:
        if predicate():
            return max(0.001, round(time.monotonic() - start_time, 2))
        time.sleep(0.05)
    return None


def get_option(name, default):
    """Returns the value of the argument --name=VALUE, converted to the type of default."""
    return next((type(default)(a.split("=", 1)[1]) for a in sys.argv if a.startswith(f"--{name}=")), default)


def generate_value():
    """Returns about 700 bytes of JSON that compress about fourfold."""
    return json.dumps({"id": os.urandom(24).hex(), "origins": [
        {"address": f"10.{random.randrange(256)}.{random.randrange(256)}.{random.randrange(256)}", "port": random.choice([80, 443, 8443]),
         "weight": random.randrange(100), "health_check": "/healthz", "token": os.urandom(10).hex()} for _ in range(5)],
        "timeout_ms": random.randrange(9000), "action": "forward"})


class Namespace:
    def __init__(self):
        self.process = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        self.path = f"/proc/{self.process.pid}/ns/net"
        require(wait_until(lambda: os.readlink(self.path) != os.readlink("/proc/self/ns/net"), 5), "unshare --net failed")
        self.prefix, self.descriptor = ["nsenter", f"--net={self.path}"], os.open(self.path, os.O_RDONLY)
        self.run("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")

    def run(self, command):
        run_shell(command, self.prefix)


class Fleet:
    """Node number N (from 1) has 10.0.N.2 and fd00:N::2. Behind NAT it has 192.168.0.2, and its gateway has 10.0.N.2."""

    def __init__(self, region_sizes, voter_count=5, nat_names=(), families=None, addresses=None):
        self.binary, self.directory = os.environ["REPRO_BINARY"], Path(tempfile.mkdtemp(dir=os.environ["REPRO_DIRECTORY"]))
        if size := os.environ.get("REPRO_TMPFS_SIZE"):
            run_shell(f"mount -t tmpfs -o size={size} tmpfs {self.directory}")
        self.router_descriptor = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.voters = [f"v{n}" for n in range(1, voter_count + 1)]
        self.regions = {name: "core" for name in self.voters}
        self.regions.update({f"{region}{n}": region for region, size in region_sizes.items() for n in range(1, size + 1)})
        self.sites = [name for name in self.regions if name not in self.voters]
        self.names = self.voters + self.sites
        self.numbers, self.namespaces, self.gateways, self.processes, self.addresses = {}, {}, {}, {}, {}
        self.unfounded_names, self.is_running = set(self.voters), True
        self.samples, self.writes, self.commits = collections.defaultdict(list), [], []
        self.write_interval, self.keys_per_write = 0.05, 1
        self.nat_names, self.families, self.advertised_addresses = nat_names, families or {}, addresses or {}

    def create_deployment(self):
        for name in self.names:
            self.add_host(name, name in self.nat_names, self.families.get(name, "4"))
        self.addresses.update(self.advertised_addresses)
        self.deployment = self.directory / "deployment"
        for flag, names in (("voters", self.voters), ("sites", self.sites)):
            self.write_roster(flag, names)
        subprocess.run([self.binary, "init", "--dir", self.deployment, "--voters", self.directory / "voters", "--sites", self.directory / "sites"],
                       check=True, capture_output=True)
        self.token = (self.deployment / "admin-token").read_text().strip()

    def write_roster(self, file_name, names):
        (self.directory / file_name).write_text("name,address,region\n" + "".join(f"{n},{self.addresses[n]}:7400,{self.regions[n]}\n" for n in names))

    def add_host(self, name, is_behind_nat=False, family="4"):
        """family is "4", "6" or "46". gso_max_segs=1 makes filters and queues see single packets."""
        number = self.numbers[name] = len(self.numbers) + 1
        outer = self.namespaces[name] = Namespace()
        if is_behind_nat:
            outer = self.gateways[name] = Namespace()
        run_shell(f"ip link add h{number} gso_max_segs 1 type veth peer name wan gso_max_segs 1 netns {outer.process.pid};"
                  f"ip addr add 10.0.{number}.1/24 dev h{number}; ip addr add fd00:{number}::1/64 dev h{number}; ip link set h{number} up")
        outer.run("ip link set wan up"
                  + (f"; ip addr add 10.0.{number}.2/24 dev wan; ip route add default via 10.0.{number}.1" if "4" in family else "")
                  + (f"; ip addr add fd00:{number}::2/64 dev wan; ip -6 route add default via fd00:{number}::1" if "6" in family else ""))
        self.addresses[name] = f"10.0.{number}.2" if "4" in family else f"[fd00:{number}::2]"
        if is_behind_nat:
            outer.run(f"ip link add lan type veth peer name wan gso_max_segs 1 netns {self.namespaces[name].process.pid};"
                      "ip addr add 192.168.0.1/24 dev lan; ip link set lan up; echo 1 > /proc/sys/net/ipv4/ip_forward;"
                      "nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; };"
                      "add rule ip nat out oifname wan masquerade random; add chain ip nat in { type filter hook input priority 0; };"
                      "add rule ip nat in iifname wan drop'")
            self.namespaces[name].run("ip addr add 192.168.0.2/24 dev wan; ip link set wan up; ip route add default via 192.168.0.1")

    def limit_link(self, name, mbit):
        command = f"root tbf rate {mbit}mbit burst 15k latency 100ms"
        run_shell(f"tc qdisc replace dev h{self.numbers[name]} {command}")
        self.namespaces[name].run(f"tc qdisc replace dev wan {command}")

    def get_config_path(self, name):
        return self.deployment / "nodes" / name / "epilog.yaml"

    def get_node_flags(self, name):
        return ["--config", self.get_config_path(name), "--data-dir", self.directory / name]

    def start_node(self, name, *flags):
        if name in self.unfounded_names:
            self.unfounded_names.remove(name)
            subprocess.run([self.binary, "member", "found", *self.get_node_flags(name)], check=True, capture_output=True)
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([*self.namespaces[name].prefix, self.binary, "voter" if name in self.voters else "replica",
                                                     *self.get_node_flags(name), *flags], stdout=log, stderr=log,
                                                    env={**os.environ, "GOMAXPROCS": "2"})

    def start_nodes(self, *flags, names=None):
        for name in names or self.names:
            self.start_node(name, *flags)
        require(wait_until(lambda: all(map(self.is_ready, names or self.names)), 60),
                f"not ready after 60 s: {[n for n in names or self.names if not self.is_ready(n)]}")
        require(wait_until(lambda: self.put_key("v1", "routes/a"), 30), "the first write failed")
        require(wait_until(lambda: "learner" not in self.run_client("v1", "member", "list").stdout, 30), "a voter is still a learner")

    def stop_node(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def read_log(self, name, line_count=3):
        return "\n".join("    " + line[:330] for line in (self.directory / f"{name}.log").read_text().splitlines()[-line_count:])

    def open_connection(self, name, timeout):
        libc.setns(self.namespaces[name].descriptor, CLONE_NEWNET)
        try:
            connection = http.client.HTTPConnection("127.0.0.1", 7100, timeout=timeout)
            connection.connect()
            return connection
        finally:
            libc.setns(self.router_descriptor, CLONE_NEWNET)

    def send_request(self, name, method, path, body=None, timeout=30):
        """Returns the status, which is 0 after a connection error, and the body as text."""
        try:
            with contextlib.closing(self.open_connection(name, timeout)) as connection:
                connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                return response.status, response.read().decode(errors="replace").strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)

    def get_status(self, name):
        status, body = self.send_request(name, "GET", "/v1/status")
        return json.loads(body) if status == 200 else {}

    def is_ready(self, name):
        return self.send_request(name, "GET", "/readyz")[0] == 200

    def is_fresh(self, name):
        status = self.get_status(name)
        return bool(status.get("ready")) and status.get("staleness_ms") is not None and status["staleness_ms"] < 3000

    def put_key(self, name, key, value="value"):
        return self.send_request(name, "PUT", f"/v1/kv/{key}?timeout=1s", value)[0] == 200

    def read_key(self, name, key="routes/a"):
        return self.send_request(name, "GET", f"/v1/kv/{key}")

    def find_leader(self):
        return next((name for name in self.voters if name in self.processes and self.get_status(name).get("is_leader")), None)

    def run_client(self, name, *arguments, timeout=200):
        """Runs `epilog arguments` on the host of name. The result has .output and .seconds too."""
        start_time = time.monotonic()
        result = subprocess.run([*self.namespaces[name].prefix, self.binary, *map(str, arguments)], cwd=self.directory, timeout=timeout,
                                env={**os.environ, "EPILOG_ENDPOINTS": "127.0.0.1:7100", "EPILOG_TOKEN": self.token},
                                stdin=subprocess.DEVNULL, capture_output=True, text=True)
        result.output, result.seconds = (result.stdout + result.stderr).strip(), round(time.monotonic() - start_time, 2)
        return result

    def print_client(self, name, *arguments, length=400):
        result = self.run_client(name, *arguments)
        print(f"[{name}] epilog {' '.join(map(str, arguments[:3]))}: exit {result.returncode} in {result.seconds} s: {result.output[:length]}")
        return result

    def write_rule_file(self, file_name, key_count, prefix=""):
        (self.directory / file_name).write_text("".join(json.dumps({"key": f"{prefix}{n:07d}", "value": generate_value()}) + "\n" for n in range(key_count)))
