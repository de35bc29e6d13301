"""Helpers for the reproducers of the write path and the voters."""

import ctypes
import os
import re
import signal
import struct
import sys


def require_setup(condition, message):
    """Returns condition, or exits with code 2 if it is false."""
    if not condition:
        print(f"setup: {message}")
        sys.exit(2)
    return condition


def find_vdso(pid):
    """Returns the address range of the vDSO, which must be a private mapping."""
    with open(f"/proc/{pid}/maps") as maps:
        match = re.search(r"^(\w+)-(\w+) r-xp .*\[vdso\]$", maps.read(), re.MULTILINE)
    require_setup(match, f"process {pid} has no private vDSO mapping")
    return int(match[1], 16), int(match[2], 16)


def set_clock_offset(process, offset_seconds):
    """Offsets CLOCK_REALTIME of one child process, in its private copy of the vDSO. x86-64 only.

    The executable, the monotonic clock and the machine's clock are unchanged.
    """
    require_setup(os.uname().machine == "x86_64", "a clock offset needs x86-64")
    function = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    start, end = find_vdso(process.pid)
    entry, stub = start + function - find_vdso("self")[0], end - 32
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz done; add qword [rsi], offset_seconds; done: ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), code, stub)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub - entry - 5), entry)
    process.send_signal(signal.SIGCONT)
