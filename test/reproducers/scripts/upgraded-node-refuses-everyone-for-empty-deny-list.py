#!/usr/bin/env python3
# nginx runs the recipe of authorize.md with a token that may read edge/. The deny list edge/block/ has been in use, and
# is empty at the moment. After the node's upgrade, nginx answers 500 to every client.
# Expected: 200, as before the upgrade. --control keeps one address in the list.
import os

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, get_proxy_status, require_condition, run_reproducer
from lib.releases import build_release

NEW_BINARY = os.environ.get("REPRO_NEW_BINARY") or os.environ["REPRO_BINARY"]
os.environ.update(REPRO_NEW_BINARY=NEW_BINARY, REPRO_BINARY=build_release("40c47cac"))


def find_violation(cluster):
    token = cluster.create_token("proxy", "--read", "edge/")
    cluster.run_epilog("put", "edge/block/127.0.1.1", "abuse", "--wait")
    cluster.start_nginx(f"""server {{ listen 127.0.0.1:{PROXY_PORT + 1}; return 200; }}
        server {{ listen 127.0.0.1:{PROXY_PORT}; auth_request /epilog-authorize;
        location / {{ proxy_pass http://127.0.0.1:{PROXY_PORT + 1}; }}
        location = /epilog-authorize {{ internal; proxy_pass_request_headers off; proxy_pass_request_body off;
            proxy_pass http://{cluster.get_endpoint("replica-1")}/v1/authorize?deny=edge/block/&allow=edge/allow/&header=X-Real-IP;
            proxy_set_header Content-Length ""; proxy_set_header X-Real-IP $remote_addr;
            proxy_set_header Authorization "Bearer {token}"; }} }}""")
    require_condition(lambda: get_proxy_status("127.0.1.1") == 403, 10, "nginx blocks the address")
    if not IS_CONTROL:
        cluster.run_epilog("del", "edge/block/127.0.1.1", "--wait")
    require_condition(lambda: get_proxy_status("127.0.1.2") == 200, 10, "nginx admits another address")
    cluster.deployment.kill_node("replica-1")
    cluster.deployment.binary = NEW_BINARY
    cluster.start_node("replica-1")
    cluster.wait_until_ready("replica-1")
    if not wait_until(lambda: get_proxy_status("127.0.1.2") == 200, 8):
        return f"nginx answers {get_proxy_status('127.0.1.2')} to every client, while the upgraded node's /readyz passes"


run_reproducer(find_violation)
