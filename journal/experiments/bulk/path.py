"""Usage: path.py DEVICE_A DEVICE_B DELAY_MS LOSS. Joins two TUN devices for 30 s."""
import collections, fcntl, os, random, select, struct, sys, time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


a, b = open_device(sys.argv[1]), open_device(sys.argv[2])
delay, loss = float(sys.argv[3]) / 1000, float(sys.argv[4])
queue, end = collections.deque(), time.monotonic() + 30
while (now := time.monotonic()) < end:
    try:
        while queue and queue[0][0] <= now:
            os.write(*queue.popleft()[1:])
        for source in select.select([a, b], [], [], queue[0][0] - now if queue else 0.1)[0]:
            packet = os.read(source, 2048)
            if random.random() >= loss:
                queue.append((time.monotonic() + delay, a + b - source, packet))
    except OSError:
        pass  # A device is down while it moves to its namespace.
