#!/usr/bin/env python3
# An archiver whose one endpoint is a round-robin load balancer in front of the voters never stores its first checkpoint,
# so nothing can be restored. With --gap it has a checkpoint, and never resumes the log after an outage over log-retention.
# Expected: "stored a checkpoint", as with 40c47cac. --control gives the same HAProxy `balance first`. Needs haproxy.
import subprocess
import sys
import time

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL
from lib.operator_archive import run_scenario

BALANCER = "127.0.0.1:15900"


def start_balancer(fleet):
    servers = "".join(f"  server {name} {fleet.get_endpoint(name)}\n" for name in fleet.voter_names)
    path = fleet.directory / "haproxy.cfg"
    path.write_text("global\n  maxconn 200\ndefaults\n  mode tcp\n  timeout connect 5s\n  timeout client 1h\n  timeout server 1h\n"
                    f"listen epilog\n  bind {BALANCER}\n  balance {'first' if IS_CONTROL else 'roundrobin'}\n{servers}")
    fleet.processes["haproxy"] = subprocess.Popen(["haproxy", "-db", "-f", path], stderr=subprocess.DEVNULL)
    time.sleep(1)


def check_first_checkpoint(fleet):
    fleet.start_all()
    start_balancer(fleet)
    with fleet.generate_writes("voter-1", interval=0.05):
        time.sleep(2)
        fleet.start_process("archiver", "archive", "--output", fleet.archive, "--endpoints", BALANCER)
        is_stored = wait_until(lambda: "stored a checkpoint" in fleet.read_log("archiver"), 70)
    if not is_stored:
        output = fleet.try_archive_plan("latest", "--trust-backup")[1]
        return f"no checkpoint after 70 s: {output}\n{fleet.read_log('archiver')[-500:]}"


def check_gap(fleet):
    fleet.node_flags = ["--log-retention", "10s"]
    fleet.start_all()
    start_balancer(fleet)
    fleet.start_archiver()
    fleet.wait_for_checkpoints()
    fleet.wait_until_archived()
    fleet.stop_nodes(["archiver", *fleet.voter_names])  # A restart ends the 5-minute lease of the first checkpoint.
    fleet.start_all()
    for _ in range(5):
        fleet.put_random_values("voter-1", 20)
        time.sleep(8)
    fleet.start_process("second", "archive", "--output", fleet.archive, "--endpoints", BALANCER, "--retry-timeout", "3s")
    with fleet.generate_writes("voter-1", interval=0.05):
        has_resumed = wait_until(lambda: "the archive has a gap" in fleet.read_log("second"), 45)
    if not has_resumed and "starts after index" in fleet.read_log("second"):
        return f"the log has not resumed after 45 s: {fleet.read_log('second')[-500:]}"
    if not has_resumed:
        raise RuntimeError(f"the nodes have not trimmed their logs: {fleet.read_log('second')[-500:]}")


run_scenario(check_gap if "--gap" in sys.argv else check_first_checkpoint, voter_count=3, site_count=0)
