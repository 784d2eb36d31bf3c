"""The bad day's timeline, which every machine reads from the same file."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Self

FILE = "day.json"
# The day has this many intervals, after one more to warm up. At full size each is a minute.
INTERVALS = 30
ZONE_IS_LOST, DISK_TURNS_SLOW, NODE_DIES, ZONE_RETURNS = "The writer's zone is lost", "A disk turns slow", "A node dies", "The zone returns empty"
FAULT_INTERVALS = {ZONE_IS_LOST: 5, DISK_TURNS_SLOW: 10, NODE_DIES: 15, ZONE_RETURNS: 20}


@dataclass
class Day:
    etcd: list[str]
    db: list[str]
    storage: list[str]
    gateways: list[str]
    riders: int
    rides: int
    loaders: int
    rate: int
    clients: int
    lookups: int
    lookup_clients: int
    floor_rate: int
    interval: int
    zone_loss: str
    check: str

    @classmethod
    def read(cls, directory: Path) -> Self:
        return cls(**json.loads((directory / FILE).read_text()))

    def write(self, directory: Path) -> None:
        (directory / FILE).write_text(json.dumps(asdict(self)))

    @property
    def seconds(self) -> int:
        """The length of the load, with its warm-up."""
        return (INTERVALS + 1) * self.interval

    def second_of(self, fault: str) -> int:
        """A fault comes a second into its interval, so that a machine's early clock does not charge it to the one before."""
        return (FAULT_INTERVALS[fault] + 1) * self.interval + 1

    def victims(self, fault: str) -> list[str]:
        """Hosts take the zones a, b and c in turn. Zone a is lost, the slow disk is in b, and the node that dies is in c."""
        if fault == DISK_TURNS_SLOW:
            return [self.storage[1]]
        if fault == NODE_DIES:
            return [self.storage[2]]
        return self.etcd[::3] + self.db[::3] + self.storage[::3]
