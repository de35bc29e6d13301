"""Shared code of the rollout and override reproducers. It extends the cluster of lib_rules."""

import contextlib
import http.client
import json
import time

from lib.namespace_cluster import wait_until
from lib.rules import SetupError


def read_value(cluster, node_name, key):
    """Returns the value that the node serves for key after every earlier write, or None if the key is absent."""
    status, body = cluster.deployment.send_request(node_name, "GET", f"/v1/kv/{key}?consistency=linearizable")
    if status not in (200, 404):
        raise SetupError(f"GET {key} at {node_name} returned status {status}: {body!r}")
    return body.decode() if status == 200 else None


def create_token(cluster, name, *flags):
    """Returns the secret of a new token, once every node accepts it."""
    secret = cluster.run_epilog("token", "create", name, *flags, quiet=True).stdout.strip()
    cluster.run_epilog("put", "token-barrier", name, "--wait", quiet=True)
    return secret


def fetch_rollouts(cluster, prefix):
    """Returns the rollouts in progress that overlap prefix, followed by the ended ones."""
    status, body = cluster.deployment.send_request(
        "voter-1", "GET", f"/v1/rollouts?prefix={prefix}&consistency=linearizable")
    if status != 200:
        raise SetupError(f"GET /v1/rollouts returned status {status}: {body!r}")
    response = json.loads(body)
    return (response.get("items") or []) + (response.get("ended") or [])


class StagedApply:
    """An `epilog apply --stages` process in the background."""

    def __init__(self, cluster, prefix, mapping, *flags):
        self.log_path = cluster.directory / f"apply-{time.monotonic_ns()}.log"
        input_name = cluster.write_file("staged-input.json", json.dumps(mapping))
        self.process = cluster.start_process(
            self.log_path.name, cluster.deployment.binary, "apply", "--prefix", prefix, input_name, *flags)

    def wait_for_output(self, text, timeout=60):
        if not wait_until(lambda: text in self.log_path.read_text(), timeout):
            raise SetupError(f"apply did not print {text!r} within {timeout} s: {self.log_path.read_text()}")

    def wait_for_exit_code(self, timeout=120):
        exit_code = self.process.wait(timeout)
        print(f"$ epilog apply --stages ...\n  exit {exit_code}: {self.log_path.read_text().strip()}")
        return exit_code


def send_with_token(cluster, token, path, body):
    """POSTs body to voter-1, and returns the status."""
    port = cluster.deployment.http_ports["voter-1"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        connection.request("POST", path, body, {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
