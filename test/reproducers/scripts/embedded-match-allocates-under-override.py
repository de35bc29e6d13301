#!/usr/bin/env python3
# While an override or a rollout covers any key of a prefix, each MatchCIDR and MatchPrefix of an embedded replica
# under that prefix allocates.
# Expected: lookups do not allocate.
# --control omits the override.
import json
import subprocess
from pathlib import Path

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until
from lib.protocols import IS_CONTROL, put_key, report_result, require

enter_namespace()
with create_deployment({"voter-1": "127.0.0.1:7000"}, {"site-1": "127.0.0.1:7010"}) as deployment:
    program = deployment.directory / "client"
    result = subprocess.run(["go", "build", "-o", program, Path(__file__).absolute().parent / "protocols_client/main.go"],
                            capture_output=True, text=True)
    require(result.returncode == 0, f"go build failed; run `go mod download` first: {result.stderr}")
    deployment.start_node("voter-1")
    require(wait_until(lambda: deployment.try_write("voter-1"), 40), "voter-1 did not start")
    if not IS_CONTROL:
        override = {"only": ["site=site-1"], "ops": [{"op": "put", "key": "block/192.0.2.1", "value": "1"}]}
        status, body = deployment.send_request("voter-1", "POST", "/v1/txn", json.dumps(override))
        require(status == 200, f"the override returned {status}: {body}")
    index = put_key(deployment, "voter-1", "block/10.0.0.0/8", "1")
    result = subprocess.run([program, deployment.directory / "deployment/nodes/site-1/epilog.yaml", deployment.directory / "site-1",
                             str(index)], capture_output=True, text=True, timeout=90)
    require(result.returncode == 0, f"the embedded replica failed: {result.stderr}")
    counts = result.stdout.split()
    message = f"allocations per lookup: MatchCIDR {counts[0]}, MatchPrefix {counts[1]}"
    report_result([] if counts == ["0", "0"] else [message], message)
