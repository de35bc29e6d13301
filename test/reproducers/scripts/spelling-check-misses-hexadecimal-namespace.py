#!/usr/bin/env python3
# No lookup matches the key feed:::ffff:192.0.2.7. It is accepted, because "feed" has only hexadecimal digits.
# Expected: a refusal. --control uses the namespace list:.
from lib.followers import IS_CONTROL, run_reproducer
from lib.protocols import RespConnection

NAME = "list:" if IS_CONTROL else "feed:"


def find_violation(cluster):
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('voter-1')}", cluster.admin_token)
    if connection.send_command("SADD", NAME, "::ffff:192.0.2.7") == 1 and not connection.send_command("EPILOG.MATCHCIDR", NAME, "192.0.2.7"):
        return f"SADD {NAME} accepted an address that blocks nobody"


run_reproducer(find_violation, voter_count=1, replica_count=0)
