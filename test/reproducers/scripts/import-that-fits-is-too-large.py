#!/usr/bin/env python3
"""An import that fits on the voter's disk three times over is refused as `too_large`, and stops all other puts for 10 s.

The voter stores --data-mib under another prefix, and has --free-mib left. Expected: the import of --mib commits, as at 40c47cac.
--control leaves 600 MiB more.
"""
import base64
import os
import shutil
import subprocess
import threading
import time

from lib.fleet import IS_CONTROL, create_fleet, get_option, report_result, require_setup, run_client, run_shell, stop_node
from lib.namespace_cluster import enter_namespace, wait_until

DATA_MIB, IMPORT_MIB, FREE_MIB = get_option("data-mib", 500), get_option("mib", 220), get_option("free-mib", 600) + 600 * IS_CONTROL


def import_keys(deployment, prefix, size_mib):
    with open(deployment.directory / "input.jsonl", "w") as file:
        for number in range(size_mib * 256):
            file.write(f'{{"key":"{prefix}{number:07}","value":"{base64.b64encode(os.urandom(3072)).decode()}"}}\n')
    result = run_client(deployment, "v1", "import", "--prefix", prefix, "input.jsonl", timeout=120)
    print("import:", result.returncode, result.stdout.strip(), result.stderr.strip(), flush=True)
    return result


enter_namespace()
with create_fleet(1, 0) as deployment:
    path = deployment.directory / "v1"
    try:
        run_shell(f"mkdir {path} && mount -t tmpfs -o size=3g none {path}")
        deployment.start_node("v1", "--log-retention", "5s")
        require_setup(wait_until(lambda: deployment.try_write("v1"), 30), "no leader: " + deployment.read_log("v1")[-500:])
        for part in range(DATA_MIB // 100):
            require_setup(import_keys(deployment, f"data/{part}/", 100).returncode == 0, "the initial import failed")
        wait_until(lambda: deployment.try_write("v1") and time.sleep(0.5), 15)
        stop_node(deployment, "v1")
        deployment.start_node("v1", "--log-retention", "15s")
        require_setup(wait_until(lambda: deployment.try_write("v1"), 30), "no leader")
        used_mib = shutil.disk_usage(path).used >> 20
        run_shell(f"mount -o remount,size={used_mib + FREE_MIB}m {path}")
        print(f"{used_mib} MiB used, {FREE_MIB} MiB free", flush=True)
        samples, is_done = [], threading.Event()

        def sample_writes():
            while not is_done.wait(0.1):
                samples.append((deployment.try_write("v1"), shutil.disk_usage(path).free >> 20))

        threading.Thread(target=sample_writes, daemon=True).start()
        result = import_keys(deployment, "feed/", IMPORT_MIB)
        time.sleep(get_option("observe-seconds", 8))
        is_done.set()
        report_result(result.returncode != 0, f"import exited with {result.returncode}; {sum(not s[0] for s in samples)} of {len(samples)} "
                      f"small puts failed; the disk never had less than {min(s[1] for s in samples)} MiB free")
    finally:
        for name in list(deployment.processes):
            deployment.kill_node(name)
        subprocess.run(["umount", "--lazy", path], capture_output=True)
