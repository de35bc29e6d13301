#!/usr/bin/env python3
# A guard on tenant: has --protect and --min-prefix-length. Redis members of tenant:42:block: pass both, and the refusal of
# misspelled addresses too, although lookups match them. --control names the tenant t42.
from lib.followers import IS_CONTROL, run_reproducer
from lib.protocols import RespConnection

NAME = f"tenant:{'t42' if IS_CONTROL else '42'}:block:"


def find_violation(cluster):
    cluster.run_epilog("guard", "set", "--prefix", "tenant:", "--min-prefix-length", "8,16", "--protect", "198.51.100.0/24")
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('voter-1')}", cluster.admin_token)
    accepted = [member for member in ("0.0.0.0/0", "198.51.100.0/25", "::ffff:192.0.2.7") if connection.send_command("SADD", NAME, member) == 1]
    match = connection.send_command("EPILOG.MATCHCIDR", NAME, "198.51.100.7")
    return f"SADD {NAME} accepted {accepted}, and the protected 198.51.100.7 matches {match}" if accepted else None


run_reproducer(find_violation, voter_count=1, replica_count=0)
