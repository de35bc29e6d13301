#!/usr/bin/env python3
# While an archiver cannot store its first checkpoint (or the first after a gap or a restore), its endpoint keeps
# its oldest checkpoint and the whole log since, for up to 6 hours, whatever log-retention says. Here the location refuses
# objects over 20 MB. Expected: as with 40c47cac, a failed attempt holds a checkpoint for 5 minutes.
# --control leaves out the limit. Takes 9 minutes, because a lease lasts 5. Needs prlimit.
import re
import subprocess
import time

from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def measure_megabytes(fleet, name):
    return int(subprocess.run(["du", "-sm", fleet.directory / name], capture_output=True, text=True).stdout.split()[0])


def check_retention(fleet):
    fleet.node_flags = ["--log-retention", "10s"]
    fleet.start_all()
    fleet.put_random_values("voter-1", 30)
    for _ in range(20):
        fleet.put_random_values("voter-1", 1)
        time.sleep(1)
    fleet.start_archiver("--retention", "1m", "--checkpoint-interval", "1m")
    if not IS_CONTROL:
        subprocess.run(["prlimit", "--fsize=20000000", "--pid", str(fleet.processes["archiver"].pid)], check=True)
    start_time, sizes = time.monotonic(), []
    for second in (360, 480):
        while time.monotonic() - start_time < second:
            fleet.put_random_values("voter-1", 1)
            time.sleep(0.8)
        sizes.append(max(measure_megabytes(fleet, name) for name in fleet.voter_names))
    log = fleet.read_log("archiver")
    require(IS_CONTROL or "stored a checkpoint" not in log, "the location has accepted a checkpoint")
    attempts = re.findall(r"archive/(checkpoint/[^:]+):", log)
    print(f"for 30 MB of data, the largest voter uses {sizes[0]} MB after 6 minutes and {sizes[1]} MB after 8")
    if attempts and attempts[-1] == attempts[0]:
        return f"with log-retention 10s, a voter still keeps and offers {attempts[0]}, and so the log of 8 minutes"


run_scenario(check_retention, voter_count=3, site_count=0)
