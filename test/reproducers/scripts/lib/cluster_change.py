"""Runs cluster_change_client while its cluster is replaced by another one at the same address.

Both are from `epilog dev`, so their indexes overlap. Those of clusters from `member found` start at their founding time.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from lib.dev import start_dev_cluster
from lib.protocols import require


@contextlib.contextmanager
def start_cluster(value, key_count):
    with start_dev_cluster("--voters=1", "--replicas=0") as cluster:
        cluster.outputs = [cluster.run_epilog("put", f"routes/{number}", value) for number in range(key_count)]
        yield cluster


def run_scenario(old_key_count, new_key_count, keeps_cluster=False):
    """Returns the client's result. With keeps_cluster, routes/0 is overwritten in the first cluster instead."""
    program = Path(os.environ["REPRO_DIRECTORY"], "cluster_change_client")
    source = Path(__file__).absolute().parents[1] / "cluster_change_client/main.go"
    require(program.exists() or subprocess.run(["go", "build", "-o", program, source]).returncode == 0, "go build failed")
    with start_cluster("old", old_key_count) as old:
        process = subprocess.Popen([program, old.endpoint], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=old.environment)
        require(process.stdout.readline() == "ready\n", "the client did not start")
        if keeps_cluster:
            old.run_epilog("put", "routes/0", "new")
            return process.communicate(old.token + "\n", timeout=60)[0].strip()
    with start_cluster("new", new_key_count) as new:
        require(new.outputs[0] == old.outputs[0], "routes/0 has another mod_index in the new cluster")
        return process.communicate(new.token + "\n", timeout=60)[0].strip()
