"""A delay between the nodes of a cluster on one machine, since loopback hides what a read costs.

The benchmark runs in a network namespace of its own. Packets to and from the nodes' ports are routed
through a tun device, where a few processes hold them. Clients' packets are not delayed. It needs root.
"""

import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque

TUNSETIFF = 0x400454CA
TUN_WITH_QUEUES_AND_NO_HEADER = 0x1101
CARRIERS = 4
MTU = 65_000
# A carrier waits this long between its passes, so that each moves several packets.
TICK_SECONDS = 0.0001


def enter_own_network() -> None:
    """Runs this command again in a new network namespace, unless that has been done."""
    here = os.readlink("/proc/self/ns/net")
    if os.environ.get("BENCHMARK_OUTER_NETWORK", here) == here:
        command = ["unshare", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"BENCHMARK_OUTER_NETWORK": here})


def delay_ports(ports: range, round_trip_ms: float) -> None:
    """Delays every packet from or to these ports by half the round trip, until this process ends."""
    enter_own_network()
    for _ in range(CARRIERS):
        queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH", b"line", TUN_WITH_QUEUES_AND_NO_HEADER))
        carrier = multiprocessing.get_context("fork").Process(target=carry, args=(queue, round_trip_ms / 2000, os.getpid()), daemon=True)
        carrier.start()
        os.close(queue)
    for setting in ("route_localnet", "accept_local"):
        with open(f"/proc/sys/net/ipv4/conf/line/{setting}", "w") as file:
            file.write("1")
    span = f"{ports.start}-{ports.stop - 1}"
    steps = f"""link set lo up
        link set line up mtu {MTU} txqueuelen 10000
        route add 127.0.0.1 dev line src 127.0.0.1 table 7
        rule add priority 1 iif lo dport {span} table 7
        rule add priority 2 iif lo sport {span} table 7
        rule add priority 3 table local
        rule delete priority 0"""
    subprocess.run(["ip", "-batch", "-"], input=steps, text=True, check=True)


def carry(queue: int, seconds: float, parent: int) -> None:
    """Gives each packet back to the device after the delay, in order."""
    held: deque[tuple[float, bytes]] = deque()
    while os.getppid() == parent:
        if held:
            time.sleep(TICK_SECONDS)
        else:
            select.select([queue], [], [], 1)
        now = time.monotonic()
        try:
            while True:
                held.append((now + seconds, os.read(queue, MTU)))
        except BlockingIOError:
            pass
        while held and held[0][0] <= now:
            os.write(queue, held.popleft()[1])
