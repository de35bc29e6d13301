#!/usr/bin/env python3
# With --last-column, the narrower of two nested ranges must win. If it equals one of the networks into which the wider
# one is split, apply refuses the file, or, for a /32, exits 0 and the wider range wins.
# --control moves each inner range, so that it equals no such network.
import json

from lib.followers import IS_CONTROL, run_reproducer

CASES = [("192.0.0.0,192.0.2.255", "192.0.1.0,192.0.1.255" if IS_CONTROL else "192.0.2.0,192.0.2.255"),
         ("192.0.2.1,192.0.2.200", "192.0.2.9/32," if IS_CONTROL else "192.0.2.1/32,")]


def find_violation(cluster):
    failures = []
    for number, (outer, inner) in enumerate(CASES):
        cluster.write_file("countries.csv", f"first,last,country\n{outer},outer\n{inner},inner\n")
        result = cluster.run_epilog("apply", "--prefix", f"geo{number}/", "countries.csv", "--key-column", "first",
                                    "--last-column", "last", "--value-column", "country", check=False)
        address = inner.split(",")[0].split("/")[0]
        response = cluster.send_request("voter-1", "GET", f"/v1/match/cidr?prefix=geo{number}/&address={address}&consistency=linearizable")
        values = [item["value"] for item in json.loads(response.body)["items"]]
        if values != ["inner"]:
            failures.append(f"for {inner} in {outer}, apply exited with {result.returncode} and {address} matches {values}")
    return "; ".join(failures)


run_reproducer(find_violation, voter_count=1, replica_count=0)
