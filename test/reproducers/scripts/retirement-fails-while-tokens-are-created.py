#!/usr/bin/env python3
"""`site retire` at a distant node fails while unrelated tokens are created, so the site's certificates stay valid.

The node is a follower with a round trip of 100 ms. Another client creates about 15 tokens per second at a voter.
Expected: the retirement succeeds, as at 40c47cac. With --control that client writes keys instead.
"""

import contextlib
import hashlib
import itertools
import socket
import threading
import time

from lib.followers import IS_CONTROL, SlowLink, run_reproducer


class DelayedLink(SlowLink):
    def copy_bytes(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(0.05)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def find_violation(cluster):
    DelayedLink(cluster, "link", "replica-1", 0)
    cluster.start_follower("edge", cluster.admin_token, "link")
    is_stopped = threading.Event()

    def send_writes():
        for name in (f"reader-{number}" for number in itertools.count()):
            token = {"name": name, "secret_hash": hashlib.sha256(name.encode()).hexdigest(), "read_prefixes": ["a/"]}
            cluster.send_request("voter-1", *(("PUT", f"/v1/kv/{name}", b"1") if IS_CONTROL else ("POST", "/v1/tokens", token)))
            if is_stopped.wait(0.06):
                return

    threading.Thread(target=send_writes, daemon=True).start()
    start_time = time.monotonic()
    result = cluster.run_epilog("site", "retire", "replica-2", "--yes", nodes="edge", check=False)
    is_stopped.set()
    print(f"the command took {time.monotonic() - start_time:.1f} s")
    if result.returncode != 0:
        return f"the retirement failed: {result.stderr.strip()}"


run_reproducer(find_violation, voter_count=1)
