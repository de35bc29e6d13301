"""Shared set-up of the reproducers of voters, their addresses and their disks."""

import contextlib
import json
import os
import sys
import traceback

from lib.namespace_cluster import create_deployment, wait_until

IS_CONTROL = "--control" in sys.argv
PEER_PORT = 7400


def exit_on_exception(*exception):
    traceback.print_exception(*exception)
    os._exit(2)


sys.excepthook = exit_on_exception


def require_setup(condition, message):
    """Returns condition, or exits with code 2 if it is false."""
    if not condition:
        print(f"setup error: {message}")
        sys.exit(2)
    return condition


@contextlib.contextmanager
def start_fleet(voter_count, site_count, *flags):
    """Starts voters v1... at 127.0.1.N and replicas r1... at 127.0.2.N, and waits until every voter votes."""
    voters = {f"v{number}": f"127.0.1.{number}:{PEER_PORT}" for number in range(1, voter_count + 1)}
    sites = {f"r{number}": f"127.0.2.{number}:{PEER_PORT}" for number in range(1, site_count + 1)}
    with create_deployment(voters, sites) as deployment:
        deployment.site_names = list(sites)
        for name in deployment.http_ports:
            deployment.start_node(name, *flags)
        require_setup(wait_until(lambda: all(map(deployment.is_ready, deployment.http_ports)), 40), "the cluster did not form")
        require_setup(wait_until(lambda: list_voting_members(deployment, "v1") == list(voters), 30), "a voter is still a learner")
        require_setup(wait_until(lambda: deployment.try_write("v1"), 20), "the first write failed")
        yield deployment


def list_members(deployment, name):
    status, body = deployment.send_request(name, "GET", "/v1/members")
    return json.loads(body).get("items", []) if status == 200 else []


def list_voting_members(deployment, name):
    return sorted(member["name"] for member in list_members(deployment, name) if not member.get("learner"))
