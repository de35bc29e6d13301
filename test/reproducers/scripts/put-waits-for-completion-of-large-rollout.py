#!/usr/bin/env python3
# A finished rollout of 900,000 keys becomes a version. A put of one of its keys waits for that.
# Expected: each put takes under 1 s. --control rolls out 1,000 keys.
import json
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer

KEY_COUNT = 1000 if IS_CONTROL else 900_000


def find_violation(cluster):
    for version, flags in enumerate([[], ["--only", "site=replica-1"]]):
        lines = (json.dumps({"key": f"routes/{number:07}", "value": f"pool-{version}"}) + "\n" for number in range(KEY_COUNT))
        cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("routes.jsonl", "".join(lines)), "--yes", *flags, timeout=300)
    cluster.start_process("finish", cluster.deployment.binary, "rollout", "finish", "--prefix", "routes/", environment=cluster.build_environment())
    deadline, longest_delay = time.monotonic() + 45, 0
    while (start_time := time.monotonic()) < deadline and longest_delay < 1:
        response = cluster.send_request("voter-1", "PUT", "/v1/kv/routes/0000001", b"pool-c")
        if response.status not in (0, 200, 504):
            raise SetupError(f"the put returned {response.status}: {response.body}")
        longest_delay = max(longest_delay, time.monotonic() - start_time)
        time.sleep(0.2)
    print(cluster.read_log("finish"))
    print(f"the slowest put took {longest_delay:.1f} s")
    if longest_delay >= 1:
        return "a put waited for the completion"


run_reproducer(find_violation, voter_count=1, replica_count=1)
