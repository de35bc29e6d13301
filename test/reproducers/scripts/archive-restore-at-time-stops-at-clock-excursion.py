#!/usr/bin/env python3
# The voters' clocks are one hour ahead for 3 s, as after a boot with a local-time RTC, and then step back. Afterwards
# `restore plan --archive --at TIME`, for every TIME of the next hour, exits 0 with the state from before the step.
# It lacks writes that `history` dates before TIME. Expected: those writes, or a refusal. --control has no step.
import json
import time

from lib.operator import IS_CONTROL, require
from lib.operator_archive import run_scenario
from lib.voters import set_clock_offset


def check_restore_time(fleet):
    fleet.start_all()
    fleet.start_archiver("--segment-interval", "1s")
    fleet.wait_for_checkpoints()
    for offset_seconds in (0 if IS_CONTROL else 3600, 0):
        for name in fleet.voter_names:
            set_clock_offset(fleet.processes[name], offset_seconds)
        time.sleep(3)
    for number in range(10):
        index = fleet.put_key("voter-1", f"routes/{number}", "1")
        time.sleep(0.3)
    time.sleep(1)
    fleet.put_key("voter-1", "routes/bad", "1")
    fleet.wait_until_archived()
    last_good, bad = (fleet.read_history(key)[0][0] for key in ("routes/9", "routes/bad"))
    require(last_good["time"][:19] < bad["time"][:19] <= time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime()), "the time has not returned")

    exit_code, output, _, plan_path = fleet.try_archive_plan(bad["time"], "--trust-backup")
    if exit_code == 0 and (state := json.loads((fleet.directory / plan_path).read_text())["backup"])["index"] != index:
        return (f"--at {bad['time']}, the time of index {bad['index']}, restores {state['key_count']} keys at index "
                f"{state['index']}; expected 10 keys at index {index}, of {last_good['time']}\n{output.splitlines()[0]}")


run_scenario(check_restore_time, voter_count=3, site_count=0)
