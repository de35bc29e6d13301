"""Builds an epilog whose wall clock a script can move."""

import os
import subprocess
import time
from pathlib import Path


def build_movable_clock(directory):
    """Returns the path of the binary. Each of its processes that starts later follows set_clock_offset."""
    source = Path(__file__).absolute().parents[1] / "build_movable_clock/main.go"
    binary, variable = subprocess.run(["go", "run", source, directory], check=True, stdout=subprocess.PIPE, text=True).stdout.split()
    os.environ[variable] = str(directory / "clock-offset")
    return binary


def set_clock_offset(directory, offset_seconds):
    (directory / "clock-offset").unlink(missing_ok=True)
    (directory / "clock-offset").symlink_to(str(offset_seconds))
    time.sleep(0.5)
