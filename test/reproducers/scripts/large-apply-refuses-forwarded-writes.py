#!/usr/bin/env python3
"""While a large `apply` from one replica is staged, another `apply`, of another prefix and through another replica, fails or waits for its end.

The nodes have 16,000 MiB. Site a3 has a link of 10 Mbit/s, so the first apply, of 900,000 keys, takes minutes.
Expected: the second apply commits meanwhile, as at 40c47cac.
By default two teams' tokens send them, and the second has 200,000 keys. With --same-token the second has 40,000 keys.
--control leaves out the first apply."""
import os
import sys
import threading
import time

from lib.limits import IS_CONTROL, create_fleet, report_result
from lib.routed import enter_namespace, get_option, require

IS_SAME_TOKEN = "--same-token" in sys.argv
FIRST_KEY_COUNT, SECOND_KEY_COUNT = 900_000, get_option("second-keys", 40_000 if IS_SAME_TOKEN else 200_000)


def prepare_apply(fleet, name, key_count, build_value):
    """Writes the input, and returns the arguments of the command."""
    with open(fleet.directory / f"{name}.jsonl", "w") as output:
        output.writelines('{"key":"%s/host-%07d.example.com","value":"%s"}\n' % (name, number, build_value()) for number in range(key_count))
    token = fleet.token if IS_SAME_TOKEN else fleet.create_token(name, "--own", f"{name}/")
    return ["apply", "--prefix", f"{name}/", f"{name}.jsonl", "--keys=full", "--yes", "--json", "--token", token]


enter_namespace()
with create_fleet({"a": 3}, 1) as fleet:
    fleet.limit_link("a3", 10)
    fleet.start_nodes("--memory-limit-mib", "16000", names=["v1", "a1", "a2"])
    fleet.start_nodes("--uplink-mbit", "10", names=["a3"])
    first_arguments = prepare_apply(fleet, "routes", FIRST_KEY_COUNT, lambda: os.urandom(100).hex())
    second_arguments = prepare_apply(fleet, "blocks", SECOND_KEY_COUNT, lambda: "deny".ljust(200, "x"))
    first = threading.Thread(target=lambda: print("first apply:", fleet.run_client("a1", *first_arguments, timeout=600).output[:300]), daemon=True)
    if not IS_CONTROL:
        received_size = fleet.count_received_bytes("a3")
        first.start()
        while fleet.count_received_bytes("a3") < received_size + (4 << 20):
            require(first.is_alive(), "the first apply ended before its staging")
            time.sleep(0.2)
    start_time = time.time()
    result = fleet.run_client("a2", *second_arguments)
    has_waited = not IS_CONTROL and not first.is_alive()
    report_result(result.returncode != 0 or has_waited, f"the second apply exited with code {result.returncode} after {time.time() - start_time:.0f} s, "
                  f"{'after' if has_waited else 'before'} the end of the first: {result.output[:500]}")
