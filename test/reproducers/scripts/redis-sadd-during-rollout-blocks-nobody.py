#!/usr/bin/env python3
# A rollout drops an address from a blocklist. At its canary, SISMEMBER answers 0, so a program blocks the address with SADD.
# Expected: the connection reads its own write, and the block survives the finish.
# Got: SADD succeeds and writes nothing. --control uses HSET, which unstages the key.
from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.protocols import RespConnection

ADDRESS = "192.0.2.1"


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "block/", cluster.write_file("v1.txt", f"{ADDRESS}\n192.0.2.2\n192.0.2.3\n"))
    cluster.run_epilog("apply", "--prefix", "block/", cluster.write_file("v2.txt", "192.0.2.2\n192.0.2.3\n"), "--only", "site=replica-1")
    connection = RespConnection(f"127.0.0.1:{cluster.get_redis_port('replica-1')}", cluster.admin_token)
    connection.send_command("EPILOG.CONSISTENCY", "LINEARIZABLE")
    if connection.send_command("SISMEMBER", "block", ADDRESS) != 0:
        raise SetupError("the canary still has the member")
    reply = connection.send_command(*(("HSET", "block", ADDRESS, "1") if IS_CONTROL else ("SADD", "block", ADDRESS)))
    if isinstance(reply, str):
        return print(f"the write was refused: {reply}")
    during_rollout = connection.send_command("SISMEMBER", "block", ADDRESS)
    cluster.run_epilog("rollout", "finish", "--prefix", "block/")
    after_finish = connection.send_command("SISMEMBER", "block", ADDRESS)
    if (during_rollout, after_finish) != (1, 1):
        return f"SADD answered {reply}; SISMEMBER then answered {during_rollout}, and {after_finish} after the finish"


run_reproducer(find_violation, voter_count=1, replica_count=1)
