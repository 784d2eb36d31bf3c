"""A second cluster beside the recorded one, made from that one's archive. It runs on the loopback of the recorder's own namespace."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import psycopg

from cluster_rig import Json, LocalCluster, Program
from events import Log

DATABASES = "db-1", "db-2"
SHAPE = "--storage-nodes=6 --replicas=1 --cache-mb=4 --journal-mb=16".split()


class Neighbour(LocalCluster):
    command_seconds = 120

    def __init__(self, name: str, binary: Program, root: Path, marks: Path, log: Log) -> None:
        super().__init__(binary, root / name)
        self.name, self.log = name, log
        self.archive = f"file://{self.dir}-archive"
        self.environment = os.environ | {"LEDGERLINE_MEMORY_DIR": str(marks / name)}
        self.paused: list[Json] = []
        self.killed: list[str] = []

    def record(self, done: subprocess.CompletedProcess[str]) -> None:
        """For a command that must succeed."""
        self.log.put("tool", words=list(map(str, done.args)), code=done.returncode, output=(done.stdout + done.stderr)[-800:])

    def database_dsns(self) -> dict[str, str]:
        return {node["name"]: psycopg.conninfo.make_conninfo(node["dsn"], connect_timeout=2) for node in self.members() if node.get("dsn")}

    def stop(self, nodes: list[Json], how: signal.Signals) -> None:
        """Kills or pauses these entries of `members()` until `heal`."""
        self.log.put("fault", what="kill" if how == signal.SIGKILL else "pause", names=[f"{self.name}'s {node['name']}" for node in nodes])
        self.signal(how, nodes)
        if how == signal.SIGKILL:
            self.killed += [node["name"] for node in nodes]
        else:
            self.paused += nodes

    def heal(self) -> None:
        self.signal(signal.SIGCONT, reversed(self.paused))
        self.paused.clear()
        for name in sorted(self.killed, key=lambda name: name != "meta"):
            self.record(self.tool("start", name))
        self.killed.clear()
        if exited := [node["name"] for node in self.members() if not node["pid"]]:
            self.log.put("fault", what="exited", names=[f"{self.name}'s {name}" for name in exited])

    def discard(self, keep: bool) -> None:
        """Stops it, and deletes its data unless that is to be kept."""
        with suppress(subprocess.TimeoutExpired):
            self.down()
        if not keep:
            for path in self.dir / "data", Path(f"{self.dir}-archive"):
                shutil.rmtree(path, ignore_errors=True)
