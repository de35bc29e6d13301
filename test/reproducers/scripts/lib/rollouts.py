"""Shared code of the rollout and override reproducers. It extends the cluster of lib/rules.py."""

import contextlib
import http.client


def create_token(cluster, name, *flags):
    """Returns the secret of a new token, once every node accepts it."""
    secret = cluster.run_epilog("token", "create", name, *flags, quiet=True).stdout.strip()
    cluster.run_epilog("put", "token-barrier", name, "--wait", quiet=True)
    return secret


def send_with_token(cluster, token, path, body):
    """POSTs body to voter-1, and returns the status."""
    port = cluster.deployment.http_ports["voter-1"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        connection.request("POST", path, body, {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
