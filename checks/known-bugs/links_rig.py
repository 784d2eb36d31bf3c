"""Adds distance to recovery_rig's private network. Kernels may lack netem, so packets wait in a process behind a TUN device."""

import collections
import fcntl
import multiprocessing
import os
import select
import struct
import time
from collections.abc import Sequence

from recovery_rig import Networked, shell

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def hold(device: int, seconds: float) -> None:
    """Gives each packet back after so long, until the script has ended."""
    parent = os.getppid()
    waiting: collections.deque[tuple[float, bytes]] = collections.deque()
    while os.getppid() == parent:
        if select.select([device], [], [], max(0, waiting[0][0] - time.monotonic()) if waiting else 0.5)[0]:
            waiting.append((time.monotonic() + seconds, os.read(device, 65536)))
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(device, waiting.popleft()[1])


class Distant(Networked):
    def wire(self) -> None:
        super().wire()
        self.delays: set[int] = set()
        shell("nft", "-f", "-", text="table ip links { chain late { type filter hook prerouting priority -150; }; }\n")

    def delay(self, these: Sequence[str], those: Sequence[str], ms: int) -> None:
        """Packets from these to those arrive so much later. None is lost."""
        if ms not in self.delays:
            self.delays.add(ms)
            device = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", f"late{ms}".encode(), TUN_WITHOUT_HEADER))
            shell("ip", "-batch", "-", text=f"link set late{ms} txqueuelen 10000 up\nroute add default dev late{ms} table {1000 + ms}\n")
            shell("ip", "rule", "add", "fwmark", ms, "table", 1000 + ms)
            for name in "all", f"late{ms}":
                with open(f"/proc/sys/net/ipv4/conf/{name}/rp_filter", "w") as file:  # of the private network only
                    file.write("0")
            multiprocessing.get_context("fork").Process(target=hold, args=(device, ms / 1000), daemon=True).start()
        sources, targets = (", ".join(self.nodes[name]["ip"] for name in names) for names in (these, those))
        shell("nft", "-f", "-", text=f'add rule ip links late iifname != "late*" ip saddr {{ {sources} }} ip daddr {{ {targets} }} meta mark set {ms}\n')

    def mend(self) -> None:
        super().mend()
        shell("nft", "flush", "chain", "ip", "links", "late")

    def received_mb(self, name: str) -> float:
        """All that has arrived on the node's link."""
        with open(f"/proc/{self.holders[name].pid}/net/dev") as file:
            return next(int(line.split(":")[1].split()[0]) for line in file if "eth0" in line) / 1e6

    def zone(self, zone: str) -> list[str]:
        return [name for name in self.names("storage") if self.nodes[name]["zone"] == zone]

    def fill(self, mb: int) -> None:
        """Adds about so much to the table `wide`, 2 MB at a time."""
        session, text = self.session(), " || ".join(["md5(random()::text)"] * 8)
        session.must("CREATE TABLE IF NOT EXISTS wide (id bigserial PRIMARY KEY, x text)")
        for _ in range(mb // 2):
            session.must(f"INSERT INTO wide (x) SELECT {text} FROM generate_series(1, 7000)")
