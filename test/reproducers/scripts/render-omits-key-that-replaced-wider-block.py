#!/usr/bin/env python3
# As new-server-installs-half-a-transaction: one apply replaces the block of /files/ by that of a path with a space.
# Case "rewritten": a later apply changes that key's value, and then a new server renders.
# Case "upgraded": the released render wrote the file, and the apply falls between its stop and the new binary's start.
# Expected: no file that has neither block. --control leaves out the later apply, and uses the new binary throughout.

from lib.proxies import IS_CONTROL, run_reproducer
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")


def find_violation(cluster):
    new_binary, failures = cluster.binary, []
    for case in ("rewritten", "upgraded"):
        render = ("render", "--prefix", f"{case}/", "--format", "haproxy-map", "--output", f"{case}.map", "--once")

        def apply_rules(rule):
            cluster.run_epilog("apply", "--prefix", f"{case}/", cluster.write_file("rules.yaml", f"/admin/: deny\n{rule}\n"), "--yes", quiet=True)

        apply_rules("/files/: deny")
        if case == "upgraded":
            cluster.binary = new_binary if IS_CONTROL else RELEASED_BINARY
            cluster.run_epilog(*render)
            cluster.binary = new_binary
        apply_rules("/files/board minutes/: deny")
        if case == "rewritten" and not IS_CONTROL:
            apply_rules("/files/board minutes/: deny-and-log")
        cluster.run_epilog(*render, check=False)
        if (cluster.directory / f"{case}.map").exists() and "/files/" not in cluster.read_file(f"{case}.map"):
            failures.append(case)
    if failures:
        return f"the file allows /files/board minutes/, which every version denies, in the cases {failures}"


run_reproducer(find_violation)
