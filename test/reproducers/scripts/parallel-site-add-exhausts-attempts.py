#!/usr/bin/env python3
"""Concurrent enrolments of different sites refuse each other, if each has a label `site` that is not its name.

64 requests each add the replica sN-1 of site sN. Expected: all succeed, as at 40c47cac. With --control they have no label.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from lib.followers import IS_CONTROL, run_reproducer

SITE_COUNT = 64


def find_violation(cluster):
    def add_site(number):
        entry = {"name": f"s{number}-1", "address": f"127.0.1.{number + 1}:9000", "labels": {} if IS_CONTROL else {"site": f"s{number}"}}
        response = cluster.send_request(f"replica-{number % 2 + 1}", "POST", "/v1/sites", {"items": [entry]})
        return "added" if response.status == 200 else response.body.strip()

    with ThreadPoolExecutor(SITE_COUNT) as executor:
        counts = collections.Counter(executor.map(add_site, range(SITE_COUNT)))
    print(dict(counts))
    if counts["added"] < SITE_COUNT:
        return f"{SITE_COUNT - counts['added']} of {SITE_COUNT} enrolments of different sites failed"


run_reproducer(find_violation)
