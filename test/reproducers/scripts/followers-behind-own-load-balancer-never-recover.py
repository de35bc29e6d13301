#!/usr/bin/env python3
"""Followers whose upstream is a TCP load balancer over the replica and themselves stay stale for good after the replica restarts.

Expected (followers.md, "Followers may list each other, or themselves"): they return to the replica.
With --control the pool has only the replica.
"""

import contextlib
import itertools
import socket
import threading
import time

from lib.followers import IS_CONTROL, SlowLink, run_reproducer
from lib.namespace_cluster import wait_until


class LoadBalancer(SlowLink):
    """Assigns each connection to the next of target_names that accepts it."""

    def __init__(self, cluster, name, target_names):
        self.cluster, self.target_names, self.counter = cluster, target_names, itertools.count()
        self.listener = socket.create_server(("127.0.0.1", cluster.allocate_port(name)))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def connect_target(self):
        for _ in self.target_names:
            name = self.target_names[next(self.counter) % len(self.target_names)]
            with contextlib.suppress(OSError):
                return socket.create_connection(("127.0.0.1", self.cluster.http_ports[name]))

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            if not (server := self.connect_target()):
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=(source, destination, False), daemon=True).start()


def find_violation(cluster):
    token, names = cluster.create_token("servers", "--join", "replica-1"), ["edge-1", "edge-2", "edge-3"]
    balancer = LoadBalancer(cluster, "balancer", ["replica-1"])
    for name in names:
        cluster.start_follower(name, token, "balancer")
    if not IS_CONTROL:
        balancer.target_names = ["replica-1", *names]
    time.sleep(2)
    cluster.deployment.kill_node("replica-1")
    time.sleep(1)
    cluster.deployment.start_node("replica-1")
    index = cluster.put_value("routes/api", "new")

    def list_stale_names():
        return [name for name in names if cluster.get_status(name).get("applied_index", 0) < index]

    if not wait_until(lambda: not list_stale_names(), 25):
        for name in names:
            print(name, cluster.read_log(name).splitlines()[-1])
        return f"{list_stale_names()} lack a commit 25 s after the replica has returned"


run_reproducer(find_violation, voter_count=1, replica_count=1)
