"""Drives the operator's commands against a deployment in a private network namespace. Needs nft, tc and strace."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import traceback

from lib.namespace_cluster import Deployment, enter_namespace, run_command, wait_until

IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """A step failed before the trigger, so the run shows nothing."""


def require(condition, description):
    if not condition:
        raise SetupError(description)
    return condition


class Fleet(Deployment):
    """Voters voter-N at 127.0.1.N and sites site-N at 127.0.2.N."""

    def __init__(self, voter_count, site_count):
        self.addresses = {f"voter-{i}": f"127.0.1.{i}:7400" for i in range(1, voter_count + 1)}
        site_addresses = {f"site-{i}": f"127.0.2.{i}:7400" for i in range(1, site_count + 1)}
        super().__init__(dict(self.addresses), site_addresses)
        self.addresses.update(site_addresses)
        self.site_names = list(site_addresses)
        self.deployment_directory = self.directory / "deployment"
        self.node_flags = []

    def get_endpoint(self, name):
        return f"127.0.0.1:{self.http_ports[name]}"

    def get_host(self, name):
        return self.addresses[name].split(":")[0]

    def build_voter_flags(self, name):
        return ["--config", self.deployment_directory / "nodes" / name / "epilog.yaml", "--data-dir", self.directory / name]

    def start_cli(self, *arguments, node=None):
        environment = dict(os.environ, EPILOG_TOKEN=self.token, HOME=str(self.directory))
        if node:
            environment["EPILOG_ENDPOINTS"] = ",".join(map(self.get_endpoint, node.split(",")))
        return subprocess.Popen([self.binary, *map(str, arguments)], env=environment, cwd=self.directory, text=True,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def run_cli(self, *arguments, node=None):
        """Returns the exit code and the output. node is a comma-separated list of names."""
        process = self.start_cli(*arguments, node=node)
        output = process.communicate()[0].strip()
        return process.returncode, output

    def require_cli(self, *arguments, node=None):
        exit_code, output = self.run_cli(*arguments, node=node)
        require(exit_code == 0, f"epilog {' '.join(map(str, arguments))} exited with {exit_code}: {output}")
        return output

    def start_nodes(self, names):
        for name in names:
            self.start_node(name, *self.node_flags)

    def kill_nodes(self, names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.kill_node(name)

    def stop_nodes(self, names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def start_all(self):
        names = self.voter_names + self.site_names
        self.start_nodes(names)
        require(wait_until(lambda: all(map(self.is_ready, names)), 40), "the cluster did not form")
        self.wait_until_healthy()

    def wait_until_healthy(self, node="voter-1", timeout=40):
        require(wait_until(lambda: self.run_cli("status", "--stale", node=node)[0] == 0, timeout), "status --stale keeps failing")

    def find_leader(self):
        return next((n for n in self.voter_names if n in self.processes and self.get_status(n).get("is_leader")), None)

    def erase_data(self, name):
        shutil.rmtree(self.directory / name)

    def put_key(self, name, key, value):
        """Returns the index of the acknowledged write."""
        def try_put():
            status, body = self.send_request(name, "PUT", f"/v1/kv/{key}", value.encode())
            return status == 200 and json.loads(body)["index"]
        return require(wait_until(try_put, 30), f"{name} did not acknowledge a put of {key}")

    def read_key(self, name, key, query="", token=None):
        """Returns the status, the body as text and the headers."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.http_ports[name], timeout=20)) as connection:
            try:
                connection.request("GET", f"/v1/kv/{key}?{query}", None, {"Authorization": f"Bearer {token or self.token}"})
                response = connection.getresponse()
                return response.status, response.read().decode().strip(), dict(response.getheaders())
            except (OSError, http.client.HTTPException) as error:
                return 0, str(error), {}

    def wait_for_index(self, names, index, timeout=30):
        require(wait_until(lambda: all(self.get_status(n).get("applied_index", 0) >= index for n in names), timeout),
                f"{names} did not reach index {index}")

    def create_plan(self, backup_path, plan_path, *flags, node=None):
        self.require_cli("restore", "plan", backup_path, "--output", plan_path, *flags, node=node)
        return json.loads((self.directory / plan_path).read_text())

    def restore_voters(self, names, backup_path, plan_path):
        commands = [self.start_cli("restore", backup_path, "--plan", plan_path, "--overwrite", *self.build_voter_flags(n)) for n in names]
        for command in commands:
            output = command.communicate()[0]
            require(command.returncode == 0, f"epilog restore exited with {command.returncode}: {output}")

    def partition_nodes(self, names):
        """Drops the peer traffic between names and all other nodes."""
        hosts = "{" + ",".join(map(self.get_host, names)) + "}"
        self.load_filter(f"meta l4proto udp ip saddr {hosts} ip daddr != {hosts} drop\n"
                         f"meta l4proto udp ip daddr {hosts} ip saddr != {hosts} drop")

    def load_filter(self, rules):
        script = f"flush ruleset\ntable ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def clear_filter(self):
        run_command("nft flush ruleset")

    def delay_syncs(self, names, delay_ms):
        """Delays each fdatasync of the running nodes. strace exits with its node."""
        for name in names:
            subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "signal=none", "-e",
                              f"inject=fdatasync:delay_exit={delay_ms * 1000}", "-p", str(self.processes[name].pid)],
                             stderr=subprocess.DEVNULL)

    @contextlib.contextmanager
    def generate_writes(self, name, interval=0.005):
        """Puts keys under load/ at name, one at a time, for the duration of the context."""
        stopped = threading.Event()

        def write_keys():
            write_count = 0
            while not stopped.wait(interval):
                write_count += 1
                self.send_request(name, "PUT", f"/v1/kv/load/{write_count % 500}?timeout=1s", str(write_count).encode())
        thread = threading.Thread(target=write_keys, daemon=True)
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()


def run_scenario(scenario, voter_count=5, site_count=2):
    """Exits 1 with the finding that scenario(fleet) returns, 0 if it returns None, and 2 on a set-up error."""
    enter_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = Fleet(voter_count, site_count)
    try:
        finding = scenario(fleet)
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        print(f"setup: {error}")
        sys.exit(2)
    finally:
        fleet.kill_nodes(list(fleet.processes))
        if log_directory := os.environ.get("REPRO_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in fleet.directory.glob("*.log"):
                shutil.copy(path, log_directory)
    print(finding or "no violation")
    sys.exit(1 if finding else 0)
