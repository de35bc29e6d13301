#!/usr/bin/env python3
# A rollout changes 950,000 keys under a guard with a schema. During the rollout, an operator adds a limit that the version meets.
# A program puts temporary keys meanwhile, unless --no-writer is given.
# Expected: `rollout finish` succeeds. Got: each attempt times out, and the rollout stays active.
# --control sets that limit before the start. --no-schema leaves the schema out. KEY_COUNT sets the size.
import json
import os
import sys
import threading
import time

from lib.followers import IS_CONTROL, run_reproducer

KEY_COUNT = int(os.environ.get("KEY_COUNT", 950_000))
SCHEMA = {"type": "object", "required": ["pool"],
          "properties": {"pool": {"type": "string", "pattern": "^[a-z0-9-]+$"}, "weight": {"type": "integer"}}}


def find_violation(cluster):
    guard = ["guard", "set", "--prefix", "routes/", "--yes", "--no-empty-values"]
    if "--no-schema" not in sys.argv:
        guard += ["--schema", cluster.write_file("schema.json", json.dumps(SCHEMA))]
    for version in (1, 2):
        cluster.write_file(f"v{version}.jsonl", "".join(
            f'{{"key":"routes/h{i}","value":"{{\\"pool\\":\\"pool-{version}\\",\\"weight\\":{i}}}"}}\n' for i in range(KEY_COUNT)))
    cluster.run_epilog("apply", "--prefix", "routes/", "v1.jsonl", "--yes")
    cluster.run_epilog(*guard, *(["--max-value-size=4096"] if IS_CONTROL else []))
    cluster.run_epilog("apply", "--prefix", "routes/", "v2.jsonl", "--yes", "--only", "site=replica-1")
    if not IS_CONTROL:
        cluster.run_epilog(*guard, "--max-value-size=4096")
    latencies = []

    def put_temporary_keys():
        while "--no-writer" not in sys.argv:
            start_time = time.monotonic()
            cluster.send_request("voter-1", "PUT", f"/v1/kv/routes/temporary-{len(latencies)}?ttl=1h", b'{"pool":"x"}')
            latencies.append(round(time.monotonic() - start_time, 1))
            time.sleep(0.2)

    threading.Thread(target=put_temporary_keys, daemon=True).start()
    for _ in range(3):
        start_time = time.monotonic()
        exit_code = cluster.run_epilog("rollout", "finish", "--prefix", "routes/", check=False).returncode
        print(f"  after {time.monotonic() - start_time:.1f} s; the slowest put --ttl took {max(latencies, default=0)} s")
        if exit_code == 0:
            return None
    time.sleep(10)
    if "active" in cluster.run_epilog("rollout", "status", "--prefix", "routes/").stdout:
        return "three `rollout finish` commands failed, and the rollout is still active"


run_reproducer(find_violation, voter_count=1, replica_count=1)
