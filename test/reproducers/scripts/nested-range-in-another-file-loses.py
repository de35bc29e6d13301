#!/usr/bin/env python3
# With --last-column, the narrower of two nested ranges must win. If they are in two files, and the inner one equals a network into
# which the outer one is split, the input is refused or the outer one wins. --control puts both in one file.
import json

from lib.followers import IS_CONTROL, run_reproducer

HEADER, OUTER, INNER = "first,last,country\n", "192.0.0.0,192.0.2.255,outer\n", "192.0.2.0,192.0.2.255,inner\n"


def find_violation(cluster):
    contents = [OUTER + INNER] if IS_CONTROL else [OUTER, INNER]
    paths = [cluster.write_file(f"{number}.csv", HEADER + content) for number, content in enumerate(contents)]
    result = cluster.run_epilog("apply", "--prefix", "geo/", *paths, "--key-column", "first", "--last-column", "last", "--value-column", "country", check=False)
    response = cluster.send_request("voter-1", "GET", "/v1/match/cidr?prefix=geo/&address=192.0.2.7")
    if (values := [item["value"] for item in json.loads(response.body)["items"]]) != ["inner"]:
        return f"apply exited with {result.returncode}, and 192.0.2.7 matches {values}"


run_reproducer(find_violation, voter_count=1, replica_count=0)
