#!/usr/bin/env python3
# A render of 2d8a7d4 lists its own site's replica first, and then a canary. When the first fails during a rollout, it installs
# the canary's version.
# Expected: it keeps its own site's state, or the rollout is refused. --control runs the present render.
from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until
from lib.releases import build_release


def find_violation(cluster):
    def has_value(value):
        return (cluster.directory / "routes.map").exists() and value in (cluster.directory / "routes.map").read_text()

    cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("routes.yaml", "api: stable\n"), "--wait")
    cluster.start_process("render", cluster.deployment.binary if IS_CONTROL else build_release("2d8a7d4"), "render", "--prefix", "routes/",
                          "--format", "haproxy-map", "--output", "routes.map", environment=cluster.build_environment("replica-1,replica-2"))
    if not wait_until(lambda: has_value("stable"), 30):
        raise SetupError("render wrote no file: " + cluster.read_log("render"))
    if cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("routes.yaml", "api: canary\n"), "--only", "site=replica-2", check=False).returncode:
        return None
    cluster.deployment.kill_node("replica-1")
    cluster.run_epilog("override", "put", "routes/web", "canary", "--only", "site=replica-2")
    if wait_until(lambda: has_value("canary"), 15):
        return "the file of replica-1's site has a value of replica-2's"


run_reproducer(find_violation, voter_count=1, replica_count=2)
