#!/usr/bin/env python3
# The file of a running render's --tls-ca is replaced by another authority. render still opens new connections to a node
# with a certificate of the removed one, and installs its data.
# Expected: it refuses that node. --control restarts render after the replacement. Needs openssl.
import shutil
import subprocess
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    deployment, directory = cluster.deployment, cluster.directory
    for name in ("old", "new"):
        subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -addext subjectAltName=IP:127.0.0.1 "
                       f"-out {name}.crt -keyout {name}.key", shell=True, cwd=directory, check=True, capture_output=True)

    def restart_replica():
        deployment.kill_node("replica-1")
        deployment.start_node("replica-1", "--tls-cert", directory / "old.crt", "--tls-key", directory / "old.key")

    def start_render():
        cluster.start_process("render", deployment.binary, "render", "--prefix", "routes/", "--format", "haproxy-map", "--output", "routes.map",
                              "--tls-ca", "ca.crt", environment=cluster.build_environment("https://" + cluster.get_endpoint("replica-1")))

    def is_rendered(value, timeout):
        cluster.put_value("routes/api", value)
        return wait_until(lambda: (directory / "routes.map").exists() and value in (directory / "routes.map").read_text(), timeout)

    restart_replica()
    shutil.copy(directory / "old.crt", directory / "ca.crt")
    start_render()
    if not is_rendered("pool-a", 30):
        raise SetupError("render wrote no file: " + cluster.read_log("render"))
    shutil.copy(directory / "new.crt", directory / "ca.crt")
    if IS_CONTROL:
        cluster.stop_process("render")
        start_render()
    time.sleep(3)  # Nodes read their credentials every second.
    restart_replica()
    if is_rendered("pool-b", 20):
        return "render installed a value from a node whose authority is no longer in --tls-ca"


run_reproducer(find_violation, voter_count=1, replica_count=1)
