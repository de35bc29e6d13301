"""Adds archivers, and the commands that read an archive, to the deployment of lib/operator.py."""

import json
import os
import signal
import subprocess
import sys
import traceback

from lib.namespace_cluster import enter_namespace, run_command, wait_until
from lib.operator import Fleet, SetupError, require


class ArchiveFleet(Fleet):
    def __init__(self, voter_count, site_count):
        super().__init__(voter_count, site_count)
        self.archive = str(self.directory / "archive")
        self.plan_count = 0

    def start_process(self, name, *arguments, token=None):
        """Starts a command that runs until kill_node(name). read_log(name) returns its output."""
        environment = dict(os.environ, EPILOG_TOKEN=token or self.token, HOME=str(self.directory))
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, *map(str, arguments)], env=environment, cwd=self.directory,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_archiver(self, *flags, name="archiver", nodes=None, token=None):
        endpoints = ",".join(map(self.get_endpoint, nodes or self.voter_names))
        self.start_process(name, "archive", "--output", self.archive, "--endpoints", endpoints, *flags, token=token)

    def wait_for_checkpoints(self, count=1, name="archiver", timeout=60):
        require(wait_until(lambda: self.read_log(name).count("stored a checkpoint") >= count, timeout),
                f"{name} did not store checkpoint {count}: {self.read_log(name)[-600:]}")

    def run_split(self, *arguments, node=None, token=None):
        """Returns the exit code, the standard output and the standard error."""
        environment = dict(os.environ, EPILOG_TOKEN=token or self.token, HOME=str(self.directory))
        if node:
            environment["EPILOG_ENDPOINTS"] = ",".join(map(self.get_endpoint, node.split(",")))
        result = subprocess.run([self.binary, *map(str, arguments)], env=environment, cwd=self.directory, text=True,
                                stdin=subprocess.DEVNULL, capture_output=True, timeout=170)
        return result.returncode, result.stdout, result.stderr

    def wait_until_archived(self, timeout=60):
        """Writes a marker key, and waits until the archive has it. Returns its index."""
        node = next(name for name in self.voter_names if name in self.processes)
        index = self.put_key(node, "marker", "1")

        def has_marker():
            exit_code, output, _ = self.run_split("history", "marker", "--archive", self.archive, "--json")
            return exit_code == 0 and any(change["index"] == index for change in json.loads(output))
        require(wait_until(has_marker, timeout), f"the archive did not reach index {index}")
        return index

    def try_archive_plan(self, target, *flags, node=None):
        """Returns the exit code and the output of `restore plan --archive`, and the names of the backup and the plan."""
        self.plan_count += 1
        name = f"plan-{self.plan_count}"
        exit_code, output = self.run_cli("restore", "plan", "--archive", self.archive, "--at", target, "--output", f"{name}.json",
                                         *flags, node=node)
        return exit_code, output, f"{name}.backup", f"{name}.json"


def run_scenario(scenario, voter_count=3, site_count=0):
    """Exits 1 with the finding that scenario(fleet) returns, 0 if it returns None, and 2 on a set-up error."""
    enter_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    fleet = ArchiveFleet(voter_count, site_count)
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
            run_command(f"cp {fleet.directory}/*.log {log_directory}")
    print(finding or "no violation")
    sys.exit(1 if finding else 0)
