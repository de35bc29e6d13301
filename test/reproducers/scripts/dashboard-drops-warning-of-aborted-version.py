#!/usr/bin/env python3
# A canary is cut off before an abort, and is then put in maintenance. The dashboard no longer warns that it serves that version.
# Expected: "May still be served". --control leaves out the maintenance.
from lib.dev import start_dev_cluster
from lib.namespace_cluster import enter_namespace
from lib.protocols import IS_CONTROL, report_result, require

enter_namespace()
with start_dev_cluster("--voters=1", "--replicas=2") as cluster:
    (cluster.directory / "routes.yaml").write_text("api: pool-b\n")
    cluster.run_epilog("apply", "--prefix", "routes/", "routes.yaml", "--only", "site=replica-1", "--wait")
    cluster.run_epilog("dev", "isolate", "replica-1", "--data-dir", cluster.directory)
    cluster.run_epilog("rollout", "abort", "--prefix", "routes/")
    if not IS_CONTROL:
        cluster.run_epilog("site", "maintenance", "replica-1", "on")
    text = cluster.read_dashboard("main")
    require("routes/" in text, f"the dashboard shows no change: {text}")
    report_result([] if "May still be served" in text else ["the dashboard has no warning"], "the dashboard warns")
