#!/usr/bin/env python3
# HAProxy keeps a trailing space as part of an ACL's pattern. Without --haproxy-match, `apply` removes it without a notice.
# Expected: the space stays, or the file is refused. --control passes --haproxy-match.
from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    flags = ["--haproxy-match", "sub"] if IS_CONTROL else []
    cluster.run_epilog("apply", "--prefix", "agents/", cluster.write_file("agents.acl", "scrapy\nbot \n"), *flags, check=False)
    if cluster.send_request("voter-1", "GET", "/v1/kv/agents/bot").status == 200:
        return 'the pattern "bot " is stored as "bot"'


run_reproducer(find_violation, voter_count=1, replica_count=0)
