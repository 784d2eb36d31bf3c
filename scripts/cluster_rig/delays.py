"""A delay line for the checker's router. It needs a tun device, and nothing of the kernel's traffic control."""

import fcntl
import multiprocessing
import os
import random
import select
import signal
import struct
from collections import deque
from ctypes import c_double
from time import monotonic as now

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def start(device: str) -> c_double:
    """Whatever is routed to the device comes back from it, in order. Returns the shared number that holds the delay."""
    tun, fork = os.open("/dev/net/tun", os.O_RDWR), multiprocessing.get_context("fork")
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_WITHOUT_HEADER))
    seconds = fork.RawValue(c_double, 0)
    fork.Process(target=carry, args=(tun, seconds, os.getpid()), daemon=True).start()
    os.close(tun)
    return seconds


def carry(tun: int, seconds: c_double, checker: int) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    held: deque[tuple[float, bytes]] = deque()
    while os.getppid() == checker:
        if select.select([tun], [], [], max(0, held[0][0] - now()) if held else 1)[0]:
            held.append((now() + seconds.value * random.uniform(1, 1.2), os.read(tun, 1 << 16)))
        while held and held[0][0] <= now():
            os.write(tun, held.popleft()[1])
