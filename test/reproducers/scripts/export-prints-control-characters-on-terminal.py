#!/usr/bin/env python3
# A stored value has U+009B, which a terminal takes for the start of an escape sequence, and the invisible U+202E.
# `epilog export` prints both raw on a terminal. A newline in a key (`get --explain`) or in a member name of a value
# (the refusal of a schema) starts a line of the writer's choice.
# Expected: "text output escapes control and invisible characters, so stored data cannot drive your terminal"
# (docs/reference/cli.md).
# --control prints the same data with `list --json`.
import contextlib
import json
import os
import pty
import re
import subprocess

from lib.deploy import IS_CONTROL, exit_with_verdict, start_fleet

FORGED_LINE = "\nindex 9 is applied at all 7 nodes"

with start_fleet() as fleet:
    def run_on_terminal(*arguments):
        reader, writer = pty.openpty()
        subprocess.run([fleet.binary, *arguments, "--endpoints", fleet.endpoints, "--tls-ca", fleet.deployment / "tls-ca.crt",
                        "--token", fleet.token], stdin=subprocess.DEVNULL, stdout=writer, stderr=writer)
        os.close(writer)
        output = b""
        with contextlib.suppress(OSError):
            while chunk := os.read(reader, 4096):
                output += chunk
        return output.decode()

    fleet.run_cli("put", "routes/a" + FORGED_LINE, "\u009b2J\u202e", check=True)
    (fleet.directory / "schema.json").write_text(json.dumps({"additionalProperties": {"type": "string"}}))
    fleet.run_cli("guard", "set", "--prefix", "limits/", "--schema", "schema.json", check=True)
    commands = [("list", "routes/", "--json")] if IS_CONTROL else [
        ("export", "--prefix", "routes/"), ("get", "routes/a" + FORGED_LINE, "--explain"), ("put", "limits/a", json.dumps({FORGED_LINE: 1}))]
    unescaped = [command[0] for command in commands if re.search("\u009b|\u202e|" + FORGED_LINE, run_on_terminal(*command))]
    exit_with_verdict(bool(unescaped), f"commands with unescaped output: {unescaped}")
