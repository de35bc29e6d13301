#!/usr/bin/env python3
# A rollout drops a key. At its canary the key is absent, but SET NX answers that it exists, and writes nothing.
# Expected: the write, or an error. --control uses a key that the base lacks too.
from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.protocols import RespConnection

KEY = "block/192.0.2.9" if IS_CONTROL else "block/192.0.2.1"


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "block/", cluster.write_file("v1.txt", "192.0.2.1\n192.0.2.2\n192.0.2.3\n"))
    cluster.run_epilog("apply", "--prefix", "block/", cluster.write_file("v2.txt", "192.0.2.2\n192.0.2.3\n"), "--only", "site=replica-1", "--wait")
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('replica-1')}", cluster.admin_token)
    if connection.send_command("EXISTS", KEY) != 0:
        raise SetupError("the canary has the key")
    if connection.send_command("SET", KEY, "scraper", "NX") is None:
        return "SET NX answered null for a key that EXISTS does not find"


run_reproducer(find_violation, voter_count=1, replica_count=1)
