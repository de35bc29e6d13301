#!/usr/bin/env python3
# A scoped follower's watch has no authors, and `render --haproxy-socket` recognizes an expiry only by its author. So each
# expiry of several keys replaces the whole map, and a new block waits for that replacement.
# Expected: expiries are single commands, and one key reaches HAProxy in milliseconds. --control uses a full follower.
import re
import statistics
import time

from lib.proxies import IS_CONTROL, get_proxy_status, require_condition, run_reproducer


def get_map_version(cluster):
    return int(re.search(r"curr_ver=(\d+)", cluster.send_haproxy_command("show map"))[1])


def find_violation(cluster):
    cluster.import_addresses("block/", 300_000)
    cluster.start_follower("server-1", cluster.create_token("servers", "--join", "replica-1", *([] if IS_CONTROL else ["--read", "block/"])),
                           "replica-1")
    cluster.start_block_recipe("server-1")
    # From 10 s on, two keys expire together every second.
    cluster.write_file("temporary.jsonl", "".join(
        f'{{"key": "block/192.0.2.{i}", "value": "1", "ttl": "{10 + i // 2}s"}}\n' for i in range(60)))
    start = time.monotonic()
    cluster.run_epilog("import", "temporary.jsonl", "--wait")
    time.sleep(max(0, start + 11 - time.monotonic()))
    first_version, delays = get_map_version(cluster), []
    for i in range(1, 16):
        cluster.put_value(f"block/127.0.1.{i}", "abuse")
        put_time = time.monotonic()
        require_condition(lambda: get_proxy_status(f"127.0.1.{i}") == 403, 30, "HAProxy has the block")
        delays.append(time.monotonic() - put_time)
        time.sleep(0.3)
    replacement_count = get_map_version(cluster) - first_version
    summary = f"expiries replaced the map {replacement_count} times, and a block took a median of {statistics.median(delays):.2f} s"
    print(summary)
    if replacement_count > 2:
        return summary


run_reproducer(find_violation)
