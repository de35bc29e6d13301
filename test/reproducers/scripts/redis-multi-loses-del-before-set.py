#!/usr/bin/env python3
# MULTI; DEL KEY; SET KEY ... PX 500; EXEC answers [1, OK], but the DEL is never sent to the leader. The deleted entry of a
# feed returns after 500 ms, and a staged entry stays staged, so the finish of its rollout publishes it.
# --control sends the same commands without MULTI.
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.protocols import RespConnection


def replace_key(connection, key):
    commands = [("DEL", key), ("SET", key, "short", "PX", 500)]
    replies = connection.send_pipeline(commands) if IS_CONTROL else connection.send_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    if replies[1] != "+OK":
        raise SetupError(f"the replies are {replies}")


def find_violation(cluster):
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('replica-1')}", cluster.admin_token)
    cluster.write_file("v1.txt", "192.0.2.1\n192.0.2.2\n")
    cluster.run_epilog("apply", "--prefix", "feed/", "v1.txt", "--ttl", "24h")
    cluster.run_epilog("apply", "--prefix", "staged/", "v1.txt")
    cluster.run_epilog("apply", "--prefix", "staged/", cluster.write_file("v2.txt", "192.0.2.1\n192.0.2.2\n192.0.2.3\n"), "--only", "site=replica-1")
    keys = ["feed/192.0.2.1", "staged/192.0.2.3"]
    for key in keys:
        replace_key(connection, key)
    cluster.run_epilog("rollout", "finish", "--prefix", "staged/")
    time.sleep(1.5)
    returned = [key for key in keys if cluster.run_epilog("get", key, "--linearizable", check=False).returncode == 0]
    return f"the deleted values of {returned} are back" if returned else None


run_reproducer(find_violation, voter_count=1, replica_count=1)
