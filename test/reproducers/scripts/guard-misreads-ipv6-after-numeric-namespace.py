#!/usr/bin/env python3
# A guard on tenant: protects 2001:db8::/32. It reads the key tenant:42:2001:db8::1 as the address 42:2001:db8::1, and accepts it,
# although a lookup under tenant:42: matches the protected address. --control names the tenant t42.
from lib.followers import IS_CONTROL, run_reproducer

PREFIX = f"tenant:{'t42' if IS_CONTROL else '42'}:"


def find_violation(cluster):
    cluster.run_epilog("guard", "set", "--prefix", "tenant:", "--protect", "2001:db8::/32")
    cluster.run_epilog("put", PREFIX + "2001:db8::1", "deny", check=False)
    if "deny" in cluster.send_request("voter-1", "GET", f"/v1/match/cidr?prefix={PREFIX}&address=2001:db8::1").body:
        return "the protected address is blocked"


run_reproducer(find_violation, voter_count=1, replica_count=0)
