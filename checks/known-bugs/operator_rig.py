"""A cluster as docs/operate/deploy.md sets one up: one file, an etcd of its own, and each node started by itself. All on loopback.

Each node has a machine id and a memory folder of its own, as if it had a machine. `etcd` is taken from the PATH.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import psycopg

from rig import Json, Option, Session, args, ports, until

# isort: split
from cluster_rig import Children, Cluster, Failure, etcd_command, node_table

_web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def etcd_answers() -> bool:
    try:
        return "header" in json.load(_web.open(f"{ports.etcd_url}/v3/kv/range", b'{"key": "eA=="}', timeout=10))
    except OSError:
        return False


def copy(source: str, target: str) -> None:
    shutil.rmtree(target, ignore_errors=True)
    os.makedirs(os.path.dirname(target), exist_ok=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


class Fleet(Cluster):
    """Keywords are keys of cluster.toml. The processes are etcd, db-1.., and store-a1, store-b1, store-c1, store-a2..."""

    command_seconds = 90
    tolerates_timeouts = True

    def __init__(self, databases: int = 2, stores: int = 6, binary: str | None = None, **settings: Option) -> None:
        super().__init__(binary or args.binary, tempfile.mkdtemp(prefix="case-"), by_config=True)
        self.nodes: dict[str, Json] = {}
        self.children = Children()
        self.settings = dict(etcd=[ports.etcd_url], groups=8, cache_mb=128, journal_mb=16, storage_cache_mb=32, threads=2) | settings
        for i in range(databases):
            self.describe(f"db-{i + 1}", "abc"[i % 3])
        for i in range(stores):
            self.describe(f"store-{'abc'[i % 3]}{i // 3 + 1}")
        self.memory = tempfile.mkdtemp(prefix="case-", dir="/dev/shm")
        self.file = f"{self.dir}/cluster.toml"

    def describe(self, name: str, zone: str | None = None) -> None:
        self.nodes[name] = dict(role="db" if name.startswith("db") else "storage", zone=zone or name[6], port=next(ports.nodes), machine=name)

    def names(self, role: str | None = None) -> list[str]:
        return [name for name, node in self.nodes.items() if role in (None, node["role"])]

    def __enter__(self) -> Self:
        try:
            subprocess.run([self.binary, "certs", "--out", f"{self.dir}/secrets"], check=True, capture_output=True)
            self.configure()
            self.start("etcd", "db-1", *self.names("storage"))
            assert self.writable_within(60), f"the cluster did not open: {self.problems()}"
            self.start(*self.names("db"))
            assert self.healthy_within(60), f"the cluster did not become healthy: {self.problems()}"
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(*self.children)
        for folder in self.dir, self.memory:
            shutil.rmtree(folder, ignore_errors=True)

    def configure(self) -> None:
        lines = ['secrets = "secrets"'] + [f"{key} = {json.dumps(value)}" for key, value in self.settings.items() if value is not None]
        for name, node in self.nodes.items():
            own = {"sql": f"127.0.0.1:{node['port'] + 2}"} if node["role"] == "db" else {"data": f"data/{name}"}
            lines.append(node_table(name=name, role=node["role"], zone=node["zone"], listen=f"127.0.0.1:{node['port']}", **own))
        Path(self.file).write_text("\n".join(lines))

    def data(self, name: str) -> str:
        return f"{self.dir}/data/{name}"

    def running(self, name: str) -> bool:
        return self.children.running(name)

    def spawn(self, name: str, command: Sequence[str], **env: str) -> None:
        self.children.spawn(name, command, self.dir / f"{name}.log", os.environ | env)

    def start(self, *names: str) -> None:
        for name in [name for name in names if not self.running(name)]:
            if name == "etcd":
                self.spawn(name, etcd_command("e", self.data(name), ports.etcd_url, {"e": ports.etcd_peer_url}))
                assert until(etcd_answers, 30), "etcd did not start"
            else:
                machine = self.nodes[name]["machine"]
                self.spawn(name, self.command_line("node", name), LEDGERLINE_MEMORY_DIR=f"{self.memory}/{machine}", LEDGERLINE_MACHINE_ID=machine)

    def stop(self, *names: str, how: int = signal.SIGKILL) -> None:
        self.children.stop(names, how)

    def shut_down(self) -> None:
        """Cleanly, in the documented order."""
        for names in self.names("db"), self.names("storage"), ["etcd"]:
            self.stop(*names, how=signal.SIGTERM)

    def start_all(self) -> None:
        self.start("etcd", *self.names("storage"), *self.names("db"))

    def reboot(self, *names: str) -> None:
        """The stopped nodes' machines lose their memory."""
        for name in names:
            shutil.rmtree(f"{self.memory}/{self.nodes[name]['machine']}", ignore_errors=True)

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.data(name))

    def save(self, label: str, *names: str) -> None:
        for name in names:
            copy(self.data(name), f"{self.dir}/{label}/{name}")

    def put_back(self, label: str, *names: str) -> None:
        for name in names:
            copy(f"{self.dir}/{label}/{name}", self.data(name))

    def status(self) -> Json:
        try:
            return super().status()
        except Failure:
            return {"writable": False, "health": "no answer", "problems": []}

    def problems(self) -> list[Json]:
        return self.status()["problems"]

    def writer(self) -> str:
        return next((node["name"] for node in self.members("writer")), "")

    def session(self, name: str | None = None, **login: Option) -> Session:
        return Session(self.member(name)["dsn"] if name else self.status()["dsn"], **login)


class Payer(threading.Thread):
    """Commits a row every 20 ms on whichever node is the writer, and keeps the keys that were acknowledged, with their times."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(daemon=True)
        fleet.session().must("CREATE TABLE IF NOT EXISTS paid (id bigint PRIMARY KEY, pad text)")
        self.fleet, self.dsn, self.stopped = fleet, fleet.status()["dsn"], False
        self.paid: dict[int, float] = {}
        self.start()

    def run(self) -> None:
        while not self.stopped:
            try:
                with psycopg.connect(self.dsn, autocommit=True, connect_timeout=2) as link:
                    while not self.stopped:
                        link.execute(f"INSERT INTO paid VALUES ({(key := time.time_ns())}, repeat('x', 500))")
                        self.paid[key] = time.monotonic()
                        time.sleep(0.02)
            except psycopg.Error:
                time.sleep(0.1)

    def since(self, moment: float) -> int:
        return sum(at > moment for at in list(self.paid.values()))

    def longest_gap(self, moment: float) -> float:
        times = [moment, *(at for at in list(self.paid.values()) if at > moment), time.monotonic()]
        return round(max(b - a for a, b in zip(times, times[1:], strict=False)), 2)

    def missing(self) -> int:
        paid = set(self.paid)
        return len(paid - {row[0] for row in self.fleet.session().must("SELECT id FROM paid")})
