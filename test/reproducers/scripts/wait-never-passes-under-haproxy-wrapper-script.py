#!/usr/bin/env python3
# A script called run-haproxy starts `haproxy -db`. render takes the script for a master that is reloading, for ever.
# Expected: --wait passes, since HAProxy and the file have the block. --control calls the script run-proxy.
from lib.proxies import IS_CONTROL, PROXY_PORT, get_proxy_status, require_condition, run_reproducer, send_http


def find_violation(cluster):
    cluster.run_epilog("render", *cluster.BLOCK_RENDER, "--once", nodes="replica-1")
    cluster.start_haproxy(cluster.BLOCK_RULE)  # This writes haproxy.cfg.
    cluster.stop_process("haproxy")
    require_condition(lambda: not send_http(PROXY_PORT).status, 10, "HAProxy stops")
    script = cluster.directory / cluster.write_file("run-proxy" if IS_CONTROL else "run-haproxy",
                                                    "#!/bin/sh\nwhile true; do haproxy -db -f haproxy.cfg; sleep 1; done\n")
    script.chmod(0o755)
    cluster.start_process("haproxy", script)
    require_condition(lambda: send_http(PROXY_PORT).status, 10, "HAProxy answers")
    cluster.start_render(*cluster.BLOCK_RENDER, *cluster.HAPROXY_SOCKET)
    result = cluster.run_epilog("put", "block/127.0.1.1", "abuse", "--wait", "--timeout", "15s", check=False)
    require_condition(lambda: get_proxy_status("127.0.1.1") == 403, 5, "HAProxy has the block")
    if result.returncode != 0:
        return "--wait fails although HAProxy has the block and no reload is under way; render logs " + cluster.read_file("render.log")[-300:]


run_reproducer(find_violation)
