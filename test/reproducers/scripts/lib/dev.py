"""Runs `epilog dev` on its default ports, so the script must have entered its own network namespace."""

import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

from lib.namespace_cluster import wait_until
from lib.protocols import require


class DevCluster:
    def __init__(self, directory):
        description = json.loads((directory / "cluster.json").read_text())
        self.endpoints = {node["name"]: node["http"] for node in description["nodes"]}
        self.directory, self.endpoint, self.token = directory, self.endpoints["voter-1"], description["admin_token"]
        self.environment = dict(os.environ, EPILOG_TOKEN=self.token, EPILOG_ENDPOINTS=self.endpoint)

    def run_epilog(self, *arguments):
        """Returns the standard output of a command that must succeed."""
        result = subprocess.run([os.environ["REPRO_BINARY"], *arguments], env=self.environment, cwd=self.directory, text=True,
                                stdin=subprocess.DEVNULL, capture_output=True)
        require(result.returncode == 0, f"epilog {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout.strip()


@contextlib.contextmanager
def start_dev_cluster(*flags):
    directory = Path(tempfile.mkdtemp(dir=os.environ["REPRO_DIRECTORY"]))
    process = subprocess.Popen([os.environ["REPRO_BINARY"], "dev", "--data-dir", directory, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        require(wait_until((directory / "cluster.json").exists, 60), "epilog dev did not start")
        yield DevCluster(directory)
    finally:
        process.terminate()
        process.wait()
