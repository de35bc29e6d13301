#!/usr/bin/env python3
"""A rollback to an index from the log deletes a nested rule set's key if that rule set is unmarked meanwhile.

routes/shop/cart is "old" at the target and "new" now. Expected: "new" if the rollback commits first, and "old" if the unmark
does. It is absent instead. The script tries several delays. --control unmarks before the rollback.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib.fleet import IS_CONTROL, get_value, put_key, report_result, require_client, run_client, start_fleet
from lib.namespace_cluster import enter_namespace

enter_namespace()
with start_fleet(1, 1) as deployment, ThreadPoolExecutor() as pool:
    (deployment.directory / "rules.yaml").write_text("".join(f"host-{number}: pool\n" for number in range(100_000)))
    require_client(deployment, "v1", "apply", "--prefix", "routes/", "rules.yaml")
    for delay in (0.01, 0.02, 0.04, 0.06, 0.09, 0.13, 0.2, 0.3, 0) * (1 if IS_CONTROL else 3):
        require_client(deployment, "v1", "history", "mark", "--prefix", "routes/shop/")
        target_index = put_key(deployment, "v1", "routes/shop/cart", "old")
        put_key(deployment, "v1", "routes/shop/cart", "new")
        for number in range(25):  # Only the log has the target after 20 transactions.
            put_key(deployment, "v1", "routes/host-0", str(number))
        unmark_arguments = ("history", "unmark", "--prefix", "routes/shop/", "--yes")
        if IS_CONTROL:
            require_client(deployment, "v1", *unmark_arguments)
        rollback = pool.submit(run_client, deployment, "r1", "rollback", "--prefix", "routes/", "--to", target_index, "--yes")
        if not IS_CONTROL:
            time.sleep(delay)
            require_client(deployment, "v1", *unmark_arguments)
        result = rollback.result()
        value = get_value(deployment, "v1", "routes/shop/cart", "?consistency=linearizable")
        print(f"delay {delay} s: exit code {result.returncode}, {(result.stdout + result.stderr).strip()}; routes/shop/cart is {value}")
        if value is None:
            report_result(True, "the rollback deleted a key that both its target and the current state have")
    report_result(False, "the key was never deleted")
