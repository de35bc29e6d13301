"""Starts a fleet of 40c47cac, and upgrades the site r1 to REPRO_BINARY, as step 2 of upgrade.md does."""

import contextlib
import os

from lib.fleet import require_setup, start_fleet, start_node, stop_node
from lib.namespace_cluster import enter_namespace, wait_until
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")


@contextlib.contextmanager
def start_mixed_fleet(upgraded_names):
    """The fleet has the voter v1 and the replicas r1 and r2. Commands use REPRO_BINARY."""
    enter_namespace()
    new_binary, os.environ["REPRO_BINARY"] = os.environ["REPRO_BINARY"], RELEASED_BINARY
    with start_fleet(1, 2) as deployment:
        deployment.binary = new_binary
        for name in upgraded_names:
            stop_node(deployment, name)
            start_node(deployment, name)
        require_setup(wait_until(lambda: all(map(deployment.try_write, deployment.http_ports)), 30), "writes did not resume")
        yield deployment
