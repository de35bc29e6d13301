#!/usr/bin/env python3
# Templates that follow render.md of 40c47cac, and whose syntax comes from a constant of the template or from raw.
# Expected: the same file as with the released binary. --control compares the released binary with itself.

from lib.proxies import IS_CONTROL, run_reproducer
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
# Each case is a line of a map block and a key.
CASES = [
    ('{{printf "~*%s" .Key | nginx}} 1;', "badbot"),
    ('{{nginx (print "~^" .Key)}} 1;', "/admin"),
    ('{{$pattern := printf "~*%s" .Key}}{{$pattern}} 1;', "badbot"),
    ('{{$key := raw .Key}}{{$key}} 1;', "~*badbot"),
    ('{{printf "~*%s %s;" .Key .Value}}', "badbot"),
]


def find_violation(cluster):
    binaries, failures = (RELEASED_BINARY, RELEASED_BINARY if IS_CONTROL else cluster.binary), []
    for number, (line, key) in enumerate(CASES):
        cluster.run_epilog("put", f"{number}/{key}", "1", quiet=True)
        cluster.write_file("map.tmpl", "map $http_user_agent $is_blocked {\n{{range .Items}}" + line + "\n{{end}}}\n")
        contents = []
        for position, cluster.binary in enumerate(binaries):
            output = f"{number}-{position}.map"
            result = cluster.run_epilog("render", "--prefix", f"{number}/", "--template", "map.tmpl", "--output", output, "--once", check=False, quiet=True)
            contents.append(cluster.read_file(output) if result.returncode == 0 else f"exit {result.returncode}: {result.stderr[-150:]}")
        if contents[0] != contents[1]:
            print(f"{line}  key {key}\n  released: {contents[0]!r}\n  tested:   {contents[1]!r}")
            failures.append(number)
    if failures:
        return f"the cases {failures} differ"


run_reproducer(find_violation)
