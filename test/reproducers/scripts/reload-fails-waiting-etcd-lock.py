#!/usr/bin/env python3
# A standby waits in `etcdctl lock` or `etcdctl elect` for longer than the node keeps its log (here --log-retention 10s;
# 10 minutes by default). A reload (SIGHUP) of its node then makes it exit with "required revision has been compacted",
# although its watch was connected and current until the reload, and no key of the lock has changed.
# Expected: the standby keeps waiting, and takes over when the holder ends.
# --control omits the reload.
import os
import signal
import subprocess
import time

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until
from lib.protocols import IS_CONTROL, get_etcd_address, put_key, report_result, require, start_nodes

enter_namespace()
with create_deployment({"voter-1": "127.0.0.1:7000"}, {"site-1": "127.0.0.1:7010"}) as deployment:
    start_nodes(deployment, "--log-retention", "10s")
    processes = []

    def start_etcdctl(node_name, *arguments):
        output = deployment.directory / f"etcdctl-{len(processes)}.log"
        with open(output, "w") as file:
            process = subprocess.Popen(["etcdctl", "--endpoints", get_etcd_address(deployment, node_name), "--user", "epilog",
                                        "--password", deployment.token, *arguments], stdout=file, stderr=file)
        processes.append(process)
        return process, output

    def has_acquired(output):
        return any(line.startswith("locks/") for line in output.read_text().splitlines())

    try:
        commands = {"lock": ["lock", "locks/migration"], "elect": ["elect", "locks/scheduler", "host"]}
        holders = [start_etcdctl("voter-1", *arguments) for arguments in commands.values()]
        require(wait_until(lambda: all(has_acquired(output) for _, output in holders), 10), "the holders did not acquire")
        standbys = {name: start_etcdctl("site-1", *arguments) for name, arguments in commands.items()}
        time.sleep(2)

        def is_log_trimmed(index):
            put_key(deployment, "voter-1", "other/key", "value")
            time.sleep(0.5)
            status, _ = deployment.send_request("site-1", "HEAD", f"/v1/watch?prefix=other/&from_index={index}")
            return status == 410

        for _ in range(20):  # A node deletes its log in segments of 16 MiB, and can read a remaining one just after its start.
            status, body = deployment.send_request("voter-1", "PUT", "/v1/kv/other/large?timeout=20s", os.urandom(1 << 20))
            require(status == 200, f"the put of other/large returned {status}: {body}")
            time.sleep(0.4)
        for _ in range(2):
            index = put_key(deployment, "voter-1", "other/key", "value")
            require(wait_until(lambda: is_log_trimmed(index), 50), "site-1 did not trim its log")
        require(all(process.poll() is None for process in processes), "an etcdctl has exited before the reload")
        if not IS_CONTROL:
            os.kill(deployment.processes["site-1"].pid, signal.SIGHUP)
        time.sleep(10)
        for process, _ in holders:
            process.send_signal(signal.SIGINT)
        wait_until(lambda: all(has_acquired(output) or process.poll() is not None for process, output in standbys.values()), 20)
        failures = [f"the standby of `etcdctl {name}` has exit code {process.poll()}: {output.read_text().strip().splitlines()[-1:]}"
                    for name, (process, output) in standbys.items() if not has_acquired(output)]
    finally:
        for process in processes:
            process.kill()
            process.wait()
    report_result(["; ".join(failures)] if failures else [], "both standbys took over")
