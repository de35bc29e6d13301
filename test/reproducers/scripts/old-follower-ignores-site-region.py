#!/usr/bin/env python3
"""During an upgrade, nodes of the two releases serve different states for one site at one index, and `--wait` passes.

The site has replicas in the regions eu and us, and a follower of 40c47cac (OLD_BINARY). Its first replica is retired.
Expected: the follower has the override for region=eu, or the wait fails. With --control the follower has the new release too.
"""


from lib.followers import IS_CONTROL, run_reproducer
from lib.releases import build_release


def find_violation(cluster):
    cluster.put_value("routes/api", "base")
    for number, region in ((1, "eu"), (2, "us")):
        cluster.run_epilog("site", "add", f"replica-{number}", "--dir", "deployment", "--region", region,
                           "--address", f"127.0.0.1:{14950 + 2 * number}")
    cluster.run_epilog("site", "label", "replica-2", "site=replica-1")
    token, new_binary = cluster.create_token("servers", "--join", "replica-1"), cluster.deployment.binary
    if not IS_CONTROL:
        cluster.deployment.binary = build_release("40c47cac")
    cluster.start_follower("edge", token, "replica-2")
    cluster.deployment.binary = new_binary
    cluster.run_epilog("site", "retire", "replica-1", "--yes")
    result = cluster.run_epilog("override", "put", "routes/api", "for-eu", "--only", "region=eu", "--wait", check=False)
    answers = {}
    for name in ("replica-2", "edge"):
        response = cluster.send_request(name, "GET", "/v1/kv/routes/api?consistency=linearizable", headers={"Epilog-Site": "?"})
        answers[name] = (response.body, response.headers["Epilog-Site"], response.headers["Epilog-Index"])
    print(answers)
    if result.returncode == 0 and answers["edge"][0] != answers["replica-2"][0]:
        return f"--wait passed, but the (value, site, index) differ: {answers}"


run_reproducer(find_violation, voter_count=1)
