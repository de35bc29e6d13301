#!/usr/bin/env python3
"""After the upgrade, `site add --from` calls a label of a second replica unchanged, and it still selects nothing.

40c47cac (OLD_BINARY) writes the roster. Expected: repeating the file sets the label on the whole site.
With --control the new release imports the file from the start.
"""


from lib.followers import IS_CONTROL, run_reproducer
from lib.releases import build_release

SITES = "name,address,site,ring\nreplica-1,127.0.0.1:14952,fra,\nreplica-2,127.0.0.1:14954,fra,canary\nreplica-3,127.0.0.1:14956,,canary\n"


def find_violation(cluster):
    deployment, new_binary = cluster.deployment, cluster.deployment.binary
    arguments = ("site", "add", "--from", cluster.write_file("sites.csv", SITES), "--dir", "deployment")
    if not IS_CONTROL:
        deployment.binary = build_release("40c47cac")
    cluster.start_follower("edge", cluster.admin_token, "voter-1")  # It plans the change with its own release.
    cluster.run_epilog(*arguments, nodes="edge")
    cluster.stop_process("edge")
    deployment.binary = new_binary
    cluster.run_epilog(*arguments)
    cluster.run_epilog("site", "list")
    cluster.put_value("routes/api", "base")
    cluster.run_epilog("override", "put", "routes/api", "canary", "--only", "ring=canary", "--wait")
    value = cluster.send_request("replica-2", "GET", "/v1/kv/routes/api?consistency=linearizable").body
    if value != "canary":
        return f"replica-2 is listed with ring=canary, but serves {value!r}"


run_reproducer(find_violation, voter_count=1, replica_count=3)
