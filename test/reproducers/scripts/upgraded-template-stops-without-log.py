#!/usr/bin/env python3
# 40c47cac renders a template with the key `default`. That key is put again, the log moves past the file's index, and
# render is upgraded. Expected (render.md, "A rendered file without .NAME.entries"): the file follows.
# By default the template has a comment with the number of entries. With --one-statement it prints every key in one
# statement. With --changed-value it has neither, and the key gets another value while render is stopped.
# --control puts another key instead.
import os
import signal
import sys
import time

from lib.proxies import IS_CONTROL, Cluster, require_condition, run_reproducer, send_http
from lib.releases import build_release

IS_VALUE_CHANGED = "--changed-value" in sys.argv
MAP_TEMPLATE = "map $host $action {\n{{range .Items}}{{nginx .Key}} {{nginx .Value}};\n{{end}}}\n"
if "--one-statement" in sys.argv:
    TEMPLATE = "# hosts:{{range .Items}} {{.Key}}{{end}}\n" + MAP_TEMPLATE
else:
    TEMPLATE = MAP_TEMPLATE if IS_VALUE_CHANGED else "# {{len .Items}} hosts\n" + MAP_TEMPLATE
RENDER = ("--prefix", "hosts/", "--template", "hosts.tmpl", "--output", "routes.map")


def find_violation(cluster: Cluster) -> str | None:
    new_binary, cluster.binary = cluster.binary, build_release("40c47cac")
    cluster.write_file("hosts.tmpl", TEMPLATE)
    cluster.put_value("hosts/default", "deny")
    cluster.run_epilog("put", "hosts/shop.test", "allow", "--wait")
    cluster.start_render(*RENDER)
    index = cluster.put_value("hosts/api.test", "allow")
    cluster.run_epilog("wait", index, "--prefix", "hosts/")
    key, value = ("hosts/shop.test", "allow") if IS_CONTROL else ("hosts/default", "deny")
    if IS_VALUE_CHANGED:
        cluster.stop_process("render", signal.SIGTERM)
        cluster.run_epilog("put", key, "challenge")
    else:
        cluster.run_epilog("put", key, value, "--wait")

    def is_compacted() -> bool:
        cluster.put_value("other/load", os.urandom(500_000).hex())
        headers = {"Authorization": f"Bearer {cluster.deployment.token}"}
        return "compacted" in send_http(cluster.http_ports["replica-1"], f"/v1/kv/hosts/default?index={index}", headers).body

    require_condition(is_compacted, 90, "the log moves past the file's index")
    if not IS_VALUE_CHANGED:
        cluster.stop_process("render", signal.SIGTERM)
    cluster.binary = new_binary
    cluster.start_render(*RENDER, "--lookup", "exact")
    time.sleep(3)
    cluster.run_epilog("put", "hosts/new.test", "allow", "--wait", "--timeout", "5s", check=False)
    print(cluster.read_file("routes.map"), cluster.read_file("render.log")[-500:])
    return None if "new.test" in cluster.read_file("routes.map") else "the file no longer follows the prefix"


run_reproducer(find_violation, node_flags=("--log-retention", "5s"))
