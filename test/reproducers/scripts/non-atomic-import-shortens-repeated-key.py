#!/usr/bin/env python3
# A key that repeats with the same value "gets the latest expiry". `import --non-atomic` gives it that of its last line.
# --control imports atomically.
import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.write_file("feeds.csv", "key,value,ttl\n192.0.2.1,1,24h\n192.0.2.1,1,1s\n")
    cluster.run_epilog("import", "--prefix", "block/", "feeds.csv", *([] if IS_CONTROL else ["--non-atomic"]))
    time.sleep(2.5)
    if cluster.run_epilog("get", "block/192.0.2.1", check=False).returncode == 3:
        return "a key that the input blocks for 24h is gone after 2.5 s"


run_reproducer(find_violation, voter_count=1, replica_count=0)
