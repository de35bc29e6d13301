"""Link delay for the reproducers of the core, on a kernel without netem. Call it inside the script's own namespace."""

import collections
import multiprocessing
import select
import socket
import time

from lib.fleet import run_shell

DELAYED_TTL = 33


def forward_packets(delay):
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    capture.bind(("lo", 0x0800))
    output, pending = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), collections.deque()
    while True:
        if select.select([capture], [], [], max(pending[0][0] - time.monotonic(), 0) if pending else None)[0]:
            packet = bytearray(capture.recv(1 << 16))
            if packet[9] == socket.IPPROTO_UDP and packet[8] != DELAYED_TTL:
                packet[8], packet[26:28] = DELAYED_TTL, b"\0\0"  # A UDP checksum of 0 means none.
                pending.append((time.monotonic() + delay, packet))
        while pending and pending[0][0] <= time.monotonic():
            packet = pending.popleft()[1]
            output.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))


def delay_packets(round_trip_ms):
    """Delays each UDP packet on the loopback interface by half of round_trip_ms, until the script exits."""
    run_shell("ip link set lo gso_max_segs 1 && nft add table ip delay && nft add chain ip delay input '{ type filter hook input priority 0; }'"
              f" && nft add rule ip delay input ip protocol udp ip ttl != {DELAYED_TTL} drop")
    multiprocessing.get_context("fork").Process(target=forward_packets, args=(round_trip_ms / 2000,), daemon=True).start()
