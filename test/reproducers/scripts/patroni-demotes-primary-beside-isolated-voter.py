#!/usr/bin/env python3
"""Patroni has the etcd listeners of three voters, and its default settings. The voter that it uses loses its peers, while
the other two keep accepting writes. MemberList gives a client URL only for the node that answers, and an isolated node
still answers it. So Patroni never tries another voter, fails to renew its lease, and demotes a healthy PostgreSQL
primary. With three etcd members and the same fault it moves to another member, and keeps the primary.

Expected: the primary stays. --control isolates one of the two other voters.
Needs patroni (Debian: patroni, python3-etcd), PostgreSQL's pg_config and server, setpriv and nft.
Exit code: 1 while the bug is present, 0 when fixed, 2 on a set-up error.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario
from lib.protocols import get_etcd_address, start_nodes

OBSERVATION_SECONDS = 40


def start_patroni(fleet, directory):
    """Runs it as nobody, because PostgreSQL refuses root."""
    binary_directory = subprocess.run(["pg_config", "--bindir"], capture_output=True, text=True, check=True).stdout.strip()
    settings = {
        "scope": "orders", "name": "database-1", "namespace": "/service/",
        "restapi": {"listen": "127.0.0.1:8008", "connect_address": "127.0.0.1:8008"},
        "etcd3": {"hosts": [get_etcd_address(fleet, name) for name in fleet.voter_names], "username": "epilog",
                  "password": fleet.require_cli("token", "create", "patroni", "--write", "/service/", node="voter-1").split()[0]},
        "bootstrap": {"dcs": {"ttl": 30, "loop_wait": 10, "retry_timeout": 10}, "initdb": ["no-sync"]},
        "postgresql": {"listen": "127.0.0.1:5432", "connect_address": "127.0.0.1:5432", "bin_dir": binary_directory,
                       "data_dir": str(directory / "data"), "pgpass": str(directory / "pgpass"),
                       "authentication": {"superuser": {"username": "postgres"}, "replication": {"username": "standby", "password": "test"}},
                       "parameters": {"unix_socket_directories": str(directory), "fsync": "off"}}}
    (directory / "patroni.yaml").write_text(json.dumps(settings))
    with open(fleet.directory / "patroni.log", "w") as log:
        fleet.processes["patroni"] = subprocess.Popen(
            ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "patroni", "patroni.yaml"],
            cwd=directory, env=dict(os.environ, HOME=str(directory)), stdout=log, stderr=log)


def check_primary(fleet):
    require(shutil.which("patroni") and shutil.which("pg_config"), "patroni or pg_config is not on PATH")
    start_nodes(fleet)
    directory = Path(tempfile.mkdtemp())
    directory.chmod(0o777)
    try:
        start_patroni(fleet, directory)
        require(wait_until(lambda: "the leader with the lock" in fleet.read_log("patroni"), 60), fleet.read_log("patroni")[-1000:])
        address = re.findall(r"Selected new etcd server http://(\S+)", fleet.read_log("patroni"))[-1]
        isolated = next(name for name in fleet.voter_names if (get_etcd_address(fleet, name) == address) != IS_CONTROL)
        connected = next(name for name in fleet.voter_names if name != isolated)
        time.sleep(2)
        fleet.partition_nodes([isolated])
        fleet.put_key(connected, "probe", "1")
        if wait_until(lambda: "demot" in fleet.read_log("patroni").lower(), OBSERVATION_SECONDS):
            time.sleep(3)  # Patroni then has restarted PostgreSQL, so the cleanup finds its process.
            return f"Patroni demoted its primary after {isolated} was isolated, although {connected} accepted writes"
        return None
    finally:
        if "patroni" in fleet.processes:
            fleet.kill_node("patroni")
        with contextlib.suppress(OSError):
            os.kill(int((directory / "data/postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
            time.sleep(1)
        shutil.rmtree(directory, ignore_errors=True)


run_scenario(check_primary, voter_count=3, site_count=0)
