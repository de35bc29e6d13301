#!/usr/bin/env python3
# A table has a narrow range, and after it a wider one around it. If both yield the same network, `import --non-atomic
# --last-column` takes that for a duplicate key and keeps the wider range's value, with exit code 0. HAProxy then gives the
# wrong answer for the narrow range.
# Expected: the narrower range wins, or the import is refused. --control omits --non-atomic.
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http


def find_violation(cluster):
    cluster.write_file("ranges.csv", "first,last,action\n127.0.1.0,127.0.1.255,deny\n127.0.1.0,127.0.3.255,allow\n")
    if cluster.run_epilog("import", *([] if IS_CONTROL else ["--non-atomic"]), "--prefix", "geo/", "ranges.csv", "--key-column", "first",
                          "--last-column", "last", "--value-column", "action", check=False).returncode == 2:
        return None
    cluster.run_epilog("render", "--prefix", "geo/", "--format", "haproxy-ip-map", "--output", "geo.map", "--once")
    cluster.start_haproxy("http-request return content-type text/plain lf-string %[src,map_ip(DIRECTORY/geo.map,none)]")
    if (action := send_http(PROXY_PORT, source="127.0.1.7").body) != "deny":
        return f"127.0.1.7 gets {action} from the wider range, expected deny from the narrower one"


run_reproducer(find_violation, replica_count=0)
