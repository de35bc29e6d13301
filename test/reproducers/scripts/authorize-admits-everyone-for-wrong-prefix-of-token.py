#!/usr/bin/env python3
# The proxy's token may read edge/, as in the manual's layout, and the list is edge/block/. With deny=edge/, under which
# no address has ever been stored directly, /v1/authorize admits a blocked address.
# Expected: 503, as for any prefix that is not a list. --control misspells the prefix as edge/blokc/.
from lib.proxies import IS_CONTROL, run_reproducer, send_http


def find_violation(cluster):
    token = cluster.create_token("proxy", "--read", "edge/")
    cluster.run_epilog("put", "edge/block/203.0.113.7", "abuse", "--wait")
    path = f"/v1/authorize?deny={'edge/blokc/' if IS_CONTROL else 'edge/'}&address=203.0.113.7"
    if send_http(cluster.http_ports["replica-1"], path, {"Authorization": f"Bearer {token}"}).status == 200:
        return f"{path} answers 200"


run_reproducer(find_violation)
