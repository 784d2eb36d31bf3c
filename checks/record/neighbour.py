"""A second cluster beside the recorded one, made from that one's archive. It runs on the loopback of the recorder's own namespace."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

from events import Log

DATABASES = "db-1", "db-2"
SHAPE = "--storage-nodes=6 --replicas=1 --cache-mb=4 --journal-mb=16".split()


class Neighbour:
    def __init__(self, name: str, binary: str, root: Path, marks: Path, log: Log) -> None:
        self.name, self.binary, self.dir, self.log = name, binary, root / name, log
        self.archive = f"file://{self.dir}-archive"
        self.environment = os.environ | {"LEDGERLINE_MEMORY_DIR": str(marks / name)}
        self.paused: list[int] = []
        self.killed: list[str] = []

    def tool(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *words, "--dir", self.dir], capture_output=True, text=True, timeout=120, env=self.environment)

    def record(self, done: subprocess.CompletedProcess[str]) -> None:
        """For a command that must succeed."""
        self.log.put("tool", words=list(map(str, done.args)), code=done.returncode, output=(done.stdout + done.stderr)[-800:])

    def status(self) -> dict[str, Any]:
        return json.loads(self.tool("status", "--json").stdout)

    def nodes(self) -> list[dict[str, Any]]:
        return self.status()["nodes"]

    def database_dsns(self) -> dict[str, str]:
        return {node["name"]: psycopg.conninfo.make_conninfo(node["dsn"], connect_timeout=2) for node in self.nodes() if node.get("dsn")}

    def stop(self, nodes: list[dict[str, Any]], how: signal.Signals) -> None:
        """Kills or pauses these entries of `nodes()` until `heal`."""
        self.log.put("fault", what="kill" if how == signal.SIGKILL else "pause", names=[f"{self.name}'s {node['name']}" for node in nodes])
        for node in nodes:
            os.kill(node["pid"], how)
            if how == signal.SIGKILL:
                self.killed.append(node["name"])
            else:
                self.paused.append(node["pid"])

    def heal(self) -> None:
        while self.paused:
            os.kill(self.paused.pop(), signal.SIGCONT)
        for name in sorted(self.killed, key=lambda name: name != "meta"):
            self.record(self.tool("start", name))
        self.killed.clear()
        if exited := [node["name"] for node in self.nodes() if not node["pid"]]:
            self.log.put("fault", what="exited", names=[f"{self.name}'s {name}" for name in exited])

    def down(self, keep: bool) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.tool("down")
        if not keep:
            for path in self.dir / "data", Path(f"{self.dir}-archive"):
                shutil.rmtree(path, ignore_errors=True)
