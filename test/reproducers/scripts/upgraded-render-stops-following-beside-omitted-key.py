#!/usr/bin/env python3
# The released render omits a key with a space, and installs every later change. After its upgrade, neither the map nor
# the file gets any change, although both lack that key already.
# Expected: a later block of an unrelated path reaches HAProxy. --control restarts the released render instead.
import signal

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
RENDER = ("--prefix", "paths/", "--format", "haproxy-map", "--output", "paths.map")


def find_violation(cluster):
    new_binary, cluster.binary = cluster.binary, RELEASED_BINARY
    cluster.run_epilog("put", "paths//", "allow", "--wait")
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_haproxy("http-request deny unless { path,map_beg(DIRECTORY/paths.map) -m str allow }")
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.run_epilog("put", "paths//old page", "deny", "--wait", check=False)
    cluster.stop_process("render", signal.SIGTERM)
    cluster.binary = RELEASED_BINARY if IS_CONTROL else new_binary
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.run_epilog("put", "paths//admin", "deny")
    if not wait_until(lambda: send_http(PROXY_PORT, "/admin").status == 403, 12):
        return "HAProxy allows /admin 12 s after its block; render logs " + cluster.read_file("render.log")[-350:]


run_reproducer(find_violation)
