#!/usr/bin/env python3
"""A follower that returns from a crash with an old disk forgets its `render`, so `--wait` passes with an old file.

The disk is an image from before `render` was set up. Expected: as with an empty disk, `--wait` fails until the file is
rendered again. With --control the follower returns with an empty disk.
"""

import shutil
import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def apply_routes(cluster, pool, timeout):
    return cluster.run_epilog("apply", "--prefix", "routes/", cluster.write_file("routes.yaml", f"api: {pool}\n"),
                              "--wait", "--timeout", timeout, check=False)


def find_violation(cluster):
    data_directory, image, output = cluster.directory / "edge", cluster.directory / "image", cluster.directory / "routes.map"
    token = cluster.create_token("servers", "--join", "replica-1")
    apply_routes(cluster, "pool-a", "10s")
    cluster.start_follower("edge", token, "replica-1,replica-2")
    cluster.stop_process("edge")
    shutil.copytree(data_directory, image)
    cluster.start_follower("edge", token, "replica-1,replica-2")
    cluster.start_process("render", cluster.deployment.binary, "render", "--prefix", "routes/", "--format", "haproxy-map",
                          "--output", output, environment=cluster.build_environment("edge"))
    if not wait_until(output.exists, 15) or apply_routes(cluster, "pool-b", "10s").returncode != 0:
        raise SetupError("render does not work: " + cluster.read_log("render"))
    time.sleep(3)

    for name in ("render", "edge"):
        cluster.stop_process(name, signal.SIGKILL)
    shutil.rmtree(data_directory)
    if not IS_CONTROL:
        shutil.copytree(image, data_directory)
    cluster.start_follower("edge", token, "replica-1,replica-2")
    time.sleep(4)
    result = apply_routes(cluster, "pool-c", "5s")
    if result.returncode == 0 and "pool-c" not in output.read_text():
        return f"--wait passed, but the file still has {output.read_text().strip().splitlines()[-1]!r}"


run_reproducer(find_violation)
