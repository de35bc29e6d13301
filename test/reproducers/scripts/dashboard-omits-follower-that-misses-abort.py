#!/usr/bin/env python3
# A canary's follower is cut off before an abort, and keeps serving the aborted version. The dashboard shows no warning.
# Expected: "May still be served", as for a replica. --control cuts off the canary's replica instead.
from lib.dev import start_dev_cluster
from lib.namespace_cluster import enter_namespace
from lib.protocols import IS_CONTROL, report_result, require

enter_namespace()
with start_dev_cluster("--voters=1", "--replicas=1", "--followers=1") as cluster:
    (cluster.directory / "routes.yaml").write_text("api: pool-b\n")
    cluster.run_epilog("apply", "--prefix", "routes/", "routes.yaml", "--only", "site=replica-1", "--wait")
    cluster.run_epilog("dev", "isolate", "replica-1" if IS_CONTROL else "replica-1-follower-1", "--data-dir", cluster.directory)
    cluster.run_epilog("rollout", "abort", "--prefix", "routes/")
    require(cluster.run_epilog("get", "routes/api", "--endpoints", cluster.endpoints["replica-1-follower-1"]) == "pool-b", "the follower has the abort")
    text = cluster.read_dashboard("#rollouts")
    require("Aborted" in text, f"the dashboard shows no abort: {text}")
    report_result([] if "May still be served" in text else [f"the dashboard has no warning: {text!r}"], "the dashboard warns")
