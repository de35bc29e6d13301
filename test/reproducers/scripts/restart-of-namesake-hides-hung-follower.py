#!/usr/bin/env python3
# Two followers run on one host without `--name`, as two programs that call replica.OpenFollower do, so both have the
# host's name. Checks count both. One hangs, and `--wait` fails. The other is then restarted with SIGTERM, and `--wait`
# passes although the first still has the old value.
# Expected: `--wait` fails until the hung follower's `--ephemeral` has passed.
# --control leaves out the restart.
import signal
import subprocess
import time

from lib.deploy import IS_CONTROL, exit_with_setup_error, exit_with_verdict, start_fleet
from lib.namespace_cluster import wait_until

with start_fleet(site_names=["fra-1"]) as fleet:
    (fleet.directory / "join.token").write_text(fleet.create_token("servers", "--join", "fra-1"))

    def start_follower(name, port):
        fleet.processes[name] = subprocess.Popen(
            [fleet.binary, "follower", "--upstream", "10.0.1.1:7100", "--token-file", fleet.directory / "join.token",
             "--tls-ca", fleet.deployment / "tls-ca.crt", "--data-dir", fleet.directory / name, "--http", f"127.0.0.1:{port}"],
            stderr=subprocess.DEVNULL)

    def put_and_wait(value):
        return fleet.run_cli("put", "block/192.0.2.1", value, "--wait", "--timeout", "4s")

    start_follower("first", 7201)
    start_follower("second", 7202)
    time.sleep(3)
    if not wait_until(lambda: "2 followers" in put_and_wait("old").stdout, 20):
        exit_with_setup_error("the two followers are not both counted")
    fleet.processes["first"].send_signal(signal.SIGSTOP)
    if put_and_wait("new").returncode != 9:
        exit_with_setup_error("--wait does not fail for the hung follower")
    if not IS_CONTROL:
        fleet.stop_node("second", signal.SIGTERM)
        start_follower("second", 7202)
    time.sleep(3)
    result = put_and_wait("newer")
    exit_with_verdict(result.returncode == 0, f"--wait exits with {result.returncode}: {result.stdout.splitlines()[-1]}")
