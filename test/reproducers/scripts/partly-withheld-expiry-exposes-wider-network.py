#!/usr/bin/env python3
# 127.0.0.0/8 (allow) and 127.0.0.0/16 (deny) expire in one transaction, while HAProxy refuses an entry for 127.9.0.0/16.
# render deletes the /16 and withholds the deletion of the /8, so 127.0.1.1 is allowed, as in no version of the store.
# Expected: 403 throughout. --control has no refused entry.
import time

from lib.proxies import IS_CONTROL, get_proxy_status, require_condition, run_reproducer


def find_violation(cluster):
    cluster.start_block_recipe(rules="http-request deny unless { src,map_ip_int(DIRECTORY/block.map) -m int 1 }")
    cluster.run_epilog("import", "--prefix", "block/", cluster.write_file("rules.yaml", "127.0.0.0/16: '0'\n127.0.0.0/8: '1'\n"), "--ttl", "6s", "--wait")
    require_condition(lambda: (get_proxy_status("127.0.1.1"), get_proxy_status("127.1.1.1")) == (403, 200), 3, "HAProxy has both")
    cluster.run_epilog("put", "block/127.9.0.0/16", "0" if IS_CONTROL else "deny", "--wait", check=False)
    time.sleep(10)
    if get_proxy_status("127.0.1.1") == 200:
        return "HAProxy allows 127.0.1.1, which every version denies; the file is " + repr(cluster.read_file("block.map"))


run_reproducer(find_violation)
