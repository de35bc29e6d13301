#!/usr/bin/env python3
# docs/deployment.md, followed literally: `epilog init --tls`, and `anonymous-read: [routes/]` in a site's epilog.yaml.
# The page promises those prefixes "without a token, in every protocol on loopback", and the node's status and metrics
# too. The bundle's `http: 0.0.0.0:7100` makes the node refuse each such HTTP request from 127.0.0.1 with 401, and it
# logs nothing about the ignored setting.
# Expected: 200 for a client on loopback, and 401 for a remote one.
# --control binds the HTTP listener to 127.0.0.1.
import subprocess

from lib.deploy import IS_CONTROL, exit_with_setup_error, exit_with_verdict, start_fleet
from lib.namespace_cluster import wait_until

with start_fleet(site_names=["fra-1"], settings="anonymous-read: [routes/]\n") as fleet:
    fleet.run_cli("put", "routes/api", "pool-a", "--wait", check=True)
    if fleet.send_request("fra-1", "GET", "/v1/kv/routes/api", token="").status != 401:
        exit_with_verdict(True, "a remote client without a token is not refused")
    if IS_CONTROL:
        fleet.stop_node("fra-1")
        fleet.start_node("fra-1", "--http", "127.0.0.1:7100")

    def get_local_status(path):
        return subprocess.run(
            [*fleet.get_host_prefix("fra-1"), "curl", "--silent", "--noproxy", "*", "--output", "/dev/null", "--write-out", "%{http_code}",
             "--cacert", fleet.deployment / "tls-ca.crt", "https://127.0.0.1:7100" + path], capture_output=True, text=True).stdout

    if not wait_until(lambda: get_local_status("/readyz") == "200", 20):
        exit_with_setup_error("fra-1 is not ready on loopback")
    statuses = {path: get_local_status(path) for path in ("/v1/kv/routes/api", "/v1/status", "/metrics")}
    exit_with_verdict(set(statuses.values()) != {"200"}, f"requests from 127.0.0.1 without a token got {statuses}")
