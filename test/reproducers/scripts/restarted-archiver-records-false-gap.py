#!/usr/bin/env python3
# An archiver that restarts with a backlog, on an intact directory on ext4, sometimes logs that an object is missing and
# writes a gap object, which fires EpilogArchiveGap for 24 hours. Short segment intervals only speed up the set-up:
# 2,500 segments are 3.5 hours at the default, and the backlog of 100 is a stop of 8 minutes.
# Expected: no gap object. --control restarts without a backlog of segments. The archive is in /var/tmp, because tmpfs
# lists in the order of creation.
import tempfile
import time
from pathlib import Path

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario


def check_restarts(fleet):
    fleet.start_all()
    fleet.start_archiver("--segment-interval", "10ms")
    fleet.wait_for_checkpoints()
    with fleet.generate_writes("voter-1", interval=0.01):
        require(wait_until(lambda: len(list(Path(fleet.archive).glob("log/*/*"))) > 2500, 90), "too few segments")
        fleet.stop_nodes(["archiver"])
        for number in range(1, 41):
            time.sleep(2)
            fleet.start_archiver("--segment-interval", "1h" if IS_CONTROL else "20ms")
            time.sleep(1)
            fleet.stop_nodes(["archiver"])
            if list(Path(fleet.archive).glob("gap/*/*")):
                notices = fleet.read_history("load/1", "--limit", "0")[1]
                require("gap" not in notices, f"the gap is real: {notices}")
                errors = [line for line in fleet.read_log("archiver").splitlines() if "ERROR" in line]
                return f"restart {number} has recorded a gap in an archive that has none:\n" + "\n".join(errors)
    print(fleet.read_log("archiver").count("stored a checkpoint"), "checkpoints")


def check_on_disk(fleet):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        fleet.archive = directory
        return check_restarts(fleet)


run_scenario(check_on_disk, voter_count=1, site_count=0)
