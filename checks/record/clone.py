"""A clone of the recorded cluster. It is made during a fault, and then has clients, faults and a record of its own."""

import random
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from multiprocessing.process import BaseProcess
from pathlib import Path
from time import monotonic as now
from time import sleep

import psycopg

import audits
from events import CLONE_RECORD, Log
from fleet import Fleet, until
from neighbour import DATABASES, SHAPE, Neighbour
from workload import bursts, crowd, heirs, marker, reader, sweeps
from workload.client import Client, Run, start_all
from workload.schema import VECTOR, fetch
from workload.transfers import Transfers

PORT = 21300
# Its clients' numbers begin here, so their keys lie among the parent's and equal none of them.
FIRST_NUMBER = 80


class Clone(Neighbour):
    def __init__(self, parent: Fleet, r: random.Random) -> None:
        (parent.root / CLONE_RECORD).mkdir()
        super().__init__("clone", parent.binary, parent.root, parent.memory, Log(parent.root / CLONE_RECORD, "run"))
        self.parent, self.r = parent, r
        self.workers: dict[str, BaseProcess] = {}

    @contextmanager
    def being_made(self, like: Run) -> Iterator[None]:
        """Clones the present moment while the caller strikes the parent. The parent's record then gets the clone's first state, as that of a restore."""
        start, moment, end = now(), datetime.now(UTC).isoformat(), now()
        words = ["clone", "--from", self.parent.settings["archive"], "--to-time", moment, f"--port={PORT}", f"--archive={self.archive}", *SHAPE]
        words += ["--spill-bytes=65536", "--threads=2"]
        with subprocess.Popen(self.command_line(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=self.environment) as making:
            yield
            output = making.communicate(timeout=120)[0]
        if making.returncode:
            return self.parent.log.put("restore-refused", by="clone", error=output[-600:])
        writer = psycopg.conninfo.make_conninfo(self.status()["dsn"], connect_timeout=2)
        self.dsns = self.database_dsns() | {"writer": writer, "direct": writer}
        first = audits.contents(writer)
        self.parent.log.put("cloned", **first, start=start, end=end, node="clone")
        self.parent.log.put("swept", **audits.swept(writer), start=start, node="clone")
        self.record_mirror()
        with psycopg.connect(writer, autocommit=True) as link:
            link.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")  # the parent's stream and mirror must go on
        self.workload = Run(self.parent.root / CLONE_RECORD, like.seed + 1, self.dsns, like.keys, like.big, like.persist)
        self.workers = start_all(self.team([row[0] for row in first["rows"]]), FIRST_NUMBER)

    def team(self, inherited: list[int]) -> list[Client]:
        run = self.workload
        return [
            *(Transfers(f"transfer{i}", run) for i in range(2)),
            bursts.Bursts("burst", run),
            heirs.Duplicates("duplicates", run, inherited),
            *(heirs.Heir(f"owner{o}", run, o) for o in range(2)),
            crowd.Crowd("crowd", run),
            sweeps.Sweeper("sweeper", run, 0),
            *(reader.Reader(f"read-{node}", run, node) for node in DATABASES),
            reader.Reader("long-db-2", run, "db-2", hold=5),
            marker.Marker("marker", run),
        ]

    def record_mirror(self) -> None:
        """The database `mirror` subscribes to the parent, and in a clone it must stand still."""
        if "mirror" in self.databases():
            with psycopg.connect(self.dsns["writer"], dbname="mirror", autocommit=True) as link:
                self.log.put("subscriber", accounts=fetch(link, VECTOR)[0][0])

    def databases(self) -> list[str]:
        with psycopg.connect(self.dsns["writer"], autocommit=True) as link:
            return [name for (name,) in fetch(link, "SELECT datname FROM pg_database")]

    def strike(self, which: str) -> None:
        """Kills or pauses the `writer`, a `zone` or `all`, until `recover`."""
        zone = self.r.choice("abc")
        nodes = [node for node in self.members() if node["pid"] and {"writer": node["role"] == "writer", "zone": node["zone"] == zone, "all": True}[which]]
        self.log.put("begin", name=which)
        self.stop(nodes, signal.SIGKILL if which == "all" else self.r.choice([signal.SIGKILL, signal.SIGSTOP]))

    def recover(self) -> None:
        self.heal()
        if not until(lambda: self.status()["writable"], 45):
            self.log.put("stuck", status=self.tool("status").stdout)

    def outlive_parent(self) -> None:
        """With the parent's nodes dead, the clone starts again with cold caches and goes on. Nothing in the parent's archive may change."""
        before = self.parents_objects()
        self.strike("all")
        self.recover()
        start = now()
        sleep(6)
        self.workload.stop.value = True
        until(lambda: not any(worker.is_alive() for worker in self.workers.values()), 40)
        if hung := [name for name, worker in self.workers.items() if worker.exitcode != 0]:
            self.log.put("hung", clients=hung)
        audits.nodes(self.log, self.dsns, DATABASES)
        self.record_mirror()
        self.record(self.tool("verify"))
        self.record(self.tool("backups", "--verify"))
        self.tool("down")
        audits.restores(self.binary, self.workload.out, self.log, self.archive, self.r, count=2)
        self.log.put("orphaned", start=start, objects=len(before), changed=sorted(before ^ self.parents_objects())[:10])

    def parents_objects(self) -> set[tuple[str, int, int]]:
        files = [path for path in Path(self.parent.settings["archive"].removeprefix("file://")).rglob("*") if path.is_file()]
        return {(str(path), path.stat().st_size, path.stat().st_mtime_ns) for path in files}

    def discard(self, keep: bool) -> None:
        for worker in self.workers.values():
            worker.kill()
        super().discard(keep)
