#!/usr/bin/env python3
# SIGHUP ends a healthy voter, instead of leaving the old program serving, once the empty file witness.current.lock
# has been deleted from its bundle. A sync of the bundle that excludes the witness, as voters.md requires, does that.
# --check passes, the new program refuses the inherited lock, and the reverted old program refuses it too.
# Expected: the process keeps serving. --control keeps the lock file.
# --witness-directory creates DATA_DIR-witness instead, as the package's postinst does.
# --genesis deletes genesis.json from a replica's bundle instead.
import signal
import sys

from lib.namespace_cluster import wait_until
from lib.operator import IS_CONTROL, require, run_scenario


def check_reload(fleet):
    fleet.start_all()
    name = "site-1" if "--genesis" in sys.argv else "voter-2"
    bundle = fleet.deployment_directory / "nodes" / name
    if IS_CONTROL:
        pass
    elif "--witness-directory" in sys.argv:
        (fleet.directory / f"{name}-witness").mkdir()
    elif "--genesis" in sys.argv:
        (bundle / "genesis.json").unlink()
    else:
        (bundle / "witness.current.lock").unlink()
    fleet.wait_for_index([name], fleet.put_key(name, "routes/api", "pool-a"))
    fleet.wait_until_healthy()
    fleet.require_cli("voter" if name in fleet.voter_names else "replica", "--check", *fleet.build_voter_flags(name))

    process = fleet.processes[name]
    process.send_signal(signal.SIGHUP)
    def has_result():
        return any(text in fleet.read_log(name) for text in ("took over from", "handover has failed"))
    require(wait_until(lambda: process.poll() is not None or has_result(), 60), "the reload did not end")
    if process.poll() is not None:
        return f"{name} exited with {process.returncode} at SIGHUP: {fleet.read_log(name).splitlines()[-1]}"
    require(wait_until(lambda: fleet.read_key(name, "routes/api")[0] == 200, 10), f"{name} does not serve")


run_scenario(check_reload, voter_count=3, site_count=1)
