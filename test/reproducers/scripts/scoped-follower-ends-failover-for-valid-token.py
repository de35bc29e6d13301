#!/usr/bin/env python3
"""A scoped follower calls a valid token "unknown or revoked" if it has no right in the scope, which ends the failover.

Expected: a read outside the scope goes on to the client's other endpoint, and `backup` with a --backup token is relayed.
With --control the reader may also read a prefix of the scope, and the backup uses an administrator's token.
"""

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.put_value("catalog/1", "one")
    cluster.add_follower_site("shop", "routes/")
    reader_token = cluster.create_token("reader", "--read", "catalog/", *(("--read", "routes/") if IS_CONTROL else ()))
    backup_token = None if IS_CONTROL else cluster.create_token("nightly", "--backup")
    cluster.start_follower("till", cluster.create_token("shop-servers", "--join", "shop"), "replica-1,replica-2")

    read = cluster.run_epilog("get", "catalog/1", nodes="till,replica-1", token=reader_token, check=False)
    backup = cluster.run_epilog("backup", "--output", "state.backup", nodes="till,replica-1", token=backup_token, check=False)
    if read.returncode or backup.returncode:
        return f"with a follower and a replica as endpoints, get exited with {read.returncode} and backup with {backup.returncode}"


run_reproducer(find_violation)
