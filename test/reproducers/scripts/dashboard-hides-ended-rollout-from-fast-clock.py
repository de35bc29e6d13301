#!/usr/bin/env python3
# A rollout has just been aborted. A browser whose clock is 2 h fast does not show it.
# Expected: each rollout is shown for an hour after its end. --control leaves the clock right.
from lib.dev import start_dev_cluster
from lib.namespace_cluster import enter_namespace
from lib.protocols import IS_CONTROL, report_result, require

enter_namespace()
with start_dev_cluster("--voters=1", "--replicas=1") as cluster:
    (cluster.directory / "routes.yaml").write_text("api: pool-b\n")
    cluster.run_epilog("apply", "--prefix", "routes/", "routes.yaml", "--only", "site=replica-1", "--wait")
    cluster.run_epilog("rollout", "abort", "--prefix", "routes/", "--wait")
    text = cluster.read_dashboard("main", "0" if IS_CONTROL else "2")
    require("routes/" in text, f"the dashboard shows no change: {text}")
    report_result([] if "Aborted by" in text else ["the dashboard does not show the rollout"], "the dashboard shows the rollout")
