#!/usr/bin/env python3
# nginx runs the recipe of authorize.md with an empty deny list. One put under another prefix makes it answer 500 to all.
# Expected: 200, as with 40c47cac. --control puts the address under prefixes that resemble no list.
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http

# Each case is the proxy's deny prefix and the key that is put.
CASES = [
    ("a/block/", "a/block/tenant-7/203.0.113.7"),  # A second list below the global one.
    ("b/block/", "b/blocks/203.0.113.7"),  # The typing error is the writer's.
    ("c/block/", "c/block//203.0.113.7"),  # "$PREFIX/$address"
    ("d/block/paris/", "d/block/parts/203.0.113.7"),
    ("tenant:1:", "tenant:12:2001:db8::7"),  # The manual says that a digit may differ.
    ("e/block/", "e/block/notes/reported-by-192.0.2.1"),
]


def find_violation(cluster):
    token = cluster.create_token("proxy", *(flag for prefix in ("a/", "b/", "c/", "d/", "e/", "tenant:") for flag in ("--read", prefix)))
    cluster.run_epilog("put", "a/other", "1", "--wait")
    locations = "".join(f"""location = /{number} {{ auth_request /check{number}; empty_gif; }}
        location = /check{number} {{ internal; proxy_set_header Authorization "Bearer {token}";
            proxy_pass http://{cluster.get_endpoint("replica-1")}/v1/authorize?deny={deny}&address=$remote_addr; }}
        """ for number, (deny, _) in enumerate(CASES))
    cluster.start_nginx(f"server {{ listen 127.0.0.1:{PROXY_PORT}; {locations} }}")
    before = [send_http(PROXY_PORT, f"/{number}").status for number in range(len(CASES))]
    assert set(before) == {200}, before
    for number, (_, key) in enumerate(CASES):
        cluster.run_epilog("put", f"unrelated/{number}/203.0.113.7" if IS_CONTROL else key, "abuse", "--wait")
    time.sleep(1.5)
    refused = [case for number, case in enumerate(CASES) if send_http(PROXY_PORT, f"/{number}").status != 200]
    if refused:
        return f"nginx answers 500 to an unblocked client, while /readyz passes ({cluster.is_ready('replica-1')}), for (deny, key) in {refused}"


run_reproducer(find_violation)
