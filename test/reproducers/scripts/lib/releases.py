"""Builds earlier releases from the history of the checkout in the working directory."""

import os
import subprocess
import tempfile
from pathlib import Path


def build_release(commit):
    """Returns the path of the binary of commit. $REPRO_BINARY_<commit> names an existing one."""
    variable = f"REPRO_BINARY_{commit}"
    if variable not in os.environ:
        source_directory = Path(tempfile.mkdtemp())
        archive = subprocess.run(["git", "archive", commit], check=True, stdout=subprocess.PIPE).stdout
        subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
        subprocess.run(["go", "build", "-buildvcs=false", "-o", "epilog", "./cmd/epilog"], cwd=source_directory, check=True)
        os.environ[variable] = str(source_directory / "epilog")
    return os.environ[variable]
