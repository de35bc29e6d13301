#!/usr/bin/env python3
# In an ACL file, HAProxy keeps a trailing space as part of the pattern, so "bot " does not match "Googlebot/2.1".
# `apply --haproxy-match sub` removes the space without a notice, and the rendered map then blocks that client.
# Expected: the same answers as the original file, or a refusal with its line. --control has no trailing space.
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http


def find_violation(cluster):
    cluster.write_file("agents.acl", "scrapy\nbot\n" if IS_CONTROL else "scrapy\nbot \n")
    if cluster.run_epilog("apply", "--prefix", "agents/", "agents.acl", "--haproxy-match", "sub", check=False).returncode == 2:
        return None
    if cluster.run_epilog("render", "--prefix", "agents/", "--format", "haproxy-map", "--output", "agents.map", "--once",
                          check=False).returncode != 0:
        return "apply accepted the file, and render cannot write it"
    cluster.start_haproxy("""http-request deny if { path /original } { req.fhdr(user-agent) -m sub -f DIRECTORY/agents.acl }
        http-request deny if { path /rendered } { req.fhdr(user-agent),map_sub(DIRECTORY/agents.map) -m found }""")
    original, rendered = (send_http(PROXY_PORT, path, {"User-Agent": "Googlebot/2.1"}).status for path in ("/original", "/rendered"))
    if original != rendered:
        return f"Googlebot/2.1 gets {original} from the original ACL file, and {rendered} from the rendered map"


run_reproducer(find_violation, replica_count=0)
