"""A standby region beside the recorded cluster. It follows that one's archive, and runs on the loopback of the recorder's own namespace."""

import itertools
import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

from events import Event, Log
from workload.client import failure
from workload.databases import execute

PORT = 21200
NODES = {"standby-1": "db-1", "standby-2": "db-2"}
SHAPE = "--storage-nodes=6 --replicas=1 --cache-mb=4 --journal-mb=16".split()


class Standby:
    def __init__(self, binary: str, root: Path, marks: Path, log: Log) -> None:
        self.binary, self.dir, self.marks, self.log = binary, root / "standby", marks, log
        self.paused: list[int] = []
        self.killed: list[str] = []

    def tool(self, *words: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"LEDGERLINE_MEMORY_DIR": str(self.marks)}
        return subprocess.run([self.binary, *words, "--dir", self.dir], capture_output=True, text=True, timeout=120, env=environment)

    def record(self, done: subprocess.CompletedProcess[str]) -> None:
        """For a command that must succeed."""
        self.log.put("tool", words=list(map(str, done.args)), code=done.returncode, output=(done.stdout + done.stderr)[-800:])

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.tool("status", "--json").stdout)["nodes"]

    def follow(self, archive: str) -> dict[str, str]:
        """Returns how to reach each of its database nodes, once they have what the archive had."""
        done = self.tool("restore", "--from", archive, "--follow", f"--port={PORT}", f"--archive=file://{self.dir}-archive", *SHAPE)
        assert done.returncode == 0, done.stderr
        dsns = {node["name"]: psycopg.conninfo.make_conninfo(node["dsn"], connect_timeout=2) for node in self.nodes() if node.get("dsn")}
        self.dsns = {name: dsns[own] for name, own in NODES.items()}
        return self.dsns

    def stop(self, nodes: list[dict[str, Any]], how: signal.Signals) -> None:
        """Kills or pauses these entries of `nodes()` until `heal`."""
        self.log.put("fault", what="kill" if how == signal.SIGKILL else "pause", names=[f"standby's {node['name']}" for node in nodes])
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
            self.log.put("fault", what="exited", names=[f"standby's {name}" for name in exited])

    def promote(self, writer: str, nodes: list[str]) -> str:
        """Makes a planned move while a client writes to the source, then tries a write on each of its nodes. Returns how to reach the new writer."""
        numbers = itertools.count()

        def write(dsn: str, is_after: bool) -> None:
            e: Event = dict(id=next(numbers), is_after=is_after, outcome="failed")
            try:
                with psycopg.connect(dsn, autocommit=True) as link:
                    e["outcome"] = "unknown"
                    link.execute(f"INSERT INTO moving VALUES ({e['id']})")
                    e["outcome"] = "ok"
            except psycopg.Error as error:
                e |= failure(error) | ({} if error.sqlstate in (None, "08007") else {"outcome": "failed"})
            self.log.put("move-write", **e)

        execute(writer, "CREATE TABLE moving (id int PRIMARY KEY)")
        with ThreadPoolExecutor() as pool:
            write(writer, False)
            promotion = pool.submit(self.tool, "promote", "--planned", "--wait", "90")
            while not promotion.done():
                write(writer, False)
        self.record(promotion.result())
        for dsn in nodes:
            write(dsn, True)
        return json.loads(self.tool("status", "--json").stdout)["dsn"]

    def down(self, keep: bool) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.tool("down")
        if not keep:
            for path in self.dir / "data", Path(f"{self.dir}-archive"):
                shutil.rmtree(path, ignore_errors=True)
