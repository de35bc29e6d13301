#!/usr/bin/env python3
# An incident's block of one hour is hidden by a feed's entry of 3 s. EXPIRE KEY 5 GT, which must never shorten a
# lifetime, replaces that block, so the key is gone after 5 s. Expected: it lasts the hour. --control omits the EXPIRE.
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.protocols import RespConnection

KEY = "block/203.0.113.7"


def find_violation(cluster):
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('voter-1')}", cluster.admin_token)
    cluster.run_epilog("put", KEY, "incident", "--ttl", "1h")
    cluster.run_epilog("apply", "--prefix", "block/", cluster.write_file("feed.txt", "203.0.113.7\n"), "--ttl", "3s")
    if not IS_CONTROL and (reply := connection.send_command("EXPIRE", KEY, 5, "GT")) != 1:
        print(f"EXPIRE answered {reply}")
    time.sleep(7)
    result = cluster.run_epilog("get", KEY, "--linearizable", check=False)
    if result.returncode not in (0, 3):
        raise SetupError(result.stderr)
    return f"{KEY} had a ttl of 1h, and is gone 7 s after EXPIRE 5 GT" if result.returncode == 3 else None


run_reproducer(find_violation, voter_count=1, replica_count=0)
