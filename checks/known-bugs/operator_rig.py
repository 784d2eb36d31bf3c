"""A cluster as docs/operate/deploy.md sets one up: one file, an etcd of its own, and each node started by itself. All on loopback.

Each node has a machine id and a memory folder of its own, as if it had a machine. `etcd` is taken from the PATH.
"""

import base64
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import Self

import psycopg

from rig import Finished, Json, Option, Session, args, finish, until

_web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def copy(source: str, target: str) -> None:
    shutil.rmtree(target, ignore_errors=True)
    os.makedirs(os.path.dirname(target), exist_ok=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


class Fleet:
    """Keywords are keys of cluster.toml. The processes are etcd, db-1.., and store-a1, store-b1, store-c1, store-a2..."""

    def __init__(self, databases: int = 2, stores: int = 6, binary: str | None = None, etcd_flags: Sequence[str] = (), **settings: Option) -> None:
        self.binary, self.etcd_flags = binary or args.binary, list(etcd_flags)
        self.nodes: dict[str, Json] = {}
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        self.etcd_url, self.ports = f"http://127.0.0.1:{args.port + 90}", iter(range(args.port, args.port + 90, 3))
        self.settings = dict(etcd=[self.etcd_url], groups=8, cache_mb=128, journal_mb=16, storage_cache_mb=32, threads=2) | settings
        for i in range(databases):
            self.describe(f"db-{i + 1}", "abc"[i % 3])
        for i in range(stores):
            self.describe(f"store-{'abc'[i % 3]}{i // 3 + 1}")
        self.dir = tempfile.mkdtemp(prefix="case-")
        self.memory = tempfile.mkdtemp(prefix="case-", dir="/dev/shm")
        self.file = f"{self.dir}/cluster.toml"

    def describe(self, name: str, zone: str | None = None) -> None:
        self.nodes[name] = dict(role="db" if name.startswith("db") else "storage", zone=zone or name[6], port=next(self.ports), machine=name)

    def names(self, role: str | None = None) -> list[str]:
        return [name for name, node in self.nodes.items() if role in (None, node["role"])]

    def __enter__(self) -> Self:
        try:
            if not os.path.exists(f"{self.dir}/secrets"):
                subprocess.run([self.binary, "certs", "--out", f"{self.dir}/secrets"], check=True, capture_output=True)
            self.configure()
            self.start("etcd", "db-1", *self.names("storage"))
            assert self.writable(60), f"the cluster did not open: {self.problems()}"
            self.start(*self.names("db"))
            assert self.healthy(60), f"the cluster did not become healthy: {self.problems()}"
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
            lines += ["[[node]]", f'name = "{name}"', f'role = "{node["role"]}"', f'zone = "{node["zone"]}"', f'listen = "127.0.0.1:{node["port"]}"']
            lines += [f'sql = "127.0.0.1:{node["port"] + 2}"' if node["role"] == "db" else f'data = "data/{name}"', *node.get("lines", ())]
        with open(self.file, "w") as file:
            file.write("\n".join(lines).replace("$DIR", self.dir) + "\n")

    def data(self, name: str) -> str:
        return f"{self.dir}/data/{name}"

    def running(self, name: str) -> bool:
        return name in self.children and self.children[name].poll() is None

    def spawn(self, name: str, command: Sequence[str], **env: str) -> None:
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.children[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | env
            )

    def start(self, *names: str, binary: str | None = None) -> None:
        for name in [name for name in names if not self.running(name)]:
            if name == "etcd":
                self.start_etcd()
            else:
                machine = self.nodes[name]["machine"]
                self.spawn(
                    name,
                    [binary or self.binary, "node", name, "--config", self.file],
                    LEDGERLINE_MEMORY_DIR=f"{self.memory}/{machine}",
                    LEDGERLINE_MACHINE_ID=machine,
                )

    def start_etcd(self) -> None:
        peer = f"http://127.0.0.1:{args.port + 91}"
        self.spawn(
            "etcd",
            [
                "etcd",
                "--name=e",
                f"--data-dir={self.data('etcd')}",
                f"--listen-client-urls={self.etcd_url}",
                f"--advertise-client-urls={self.etcd_url}",
                f"--listen-peer-urls={peer}",
                f"--initial-advertise-peer-urls={peer}",
                f"--initial-cluster=e={peer}",
                *self.etcd_flags,
            ],
        )
        assert until(lambda: "header" in self.etcd("kv/range", key=b"x"), 30), "etcd did not start"

    def etcd(self, path: str, **body: Option) -> Json:
        """A call to etcd's JSON gateway."""
        body = {key: base64.b64encode(value).decode() if isinstance(value, bytes) else value for key, value in body.items()}
        try:
            return json.load(_web.open(f"{self.etcd_url}/v3/{path}", json.dumps(body).encode(), timeout=10))
        except urllib.error.HTTPError as error:
            return {"error": error.read().decode()}
        except OSError as error:
            return {"error": str(error)}

    def stop(self, *names: str, how: int = signal.SIGKILL) -> None:
        names = tuple(filter(self.running, names))
        for name in names:
            self.children[name].send_signal(how)
        for name in names:
            self.children[name].wait()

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

    def call(self, *words: object, timeout: float = 90) -> Finished:
        return finish([self.binary, *map(str, words), "--config", self.file], timeout)

    def rebuild(self, *flags: str, names: Sequence[str] | None = None) -> Finished:
        """Steps 2 and 3 of "Rebuilding the metadata from the disks"."""
        files = []
        for name in names or self.names("storage"):
            files.append(f"{self.dir}/{name}.json")
            with open(files[-1], "w") as file:
                subprocess.run([self.binary, "inspect", "--json", self.data(name)], stdout=file, check=True)
        return self.call("rebuild-metadata", *flags, *files)

    def status(self) -> Json:
        return json.loads(self.call("status", "--json").stdout or "{}")

    def problems(self) -> list[Json]:
        return self.status().get("problems", [])

    def writable(self, seconds: float) -> bool:
        return until(lambda: self.status().get("writable", False), seconds)

    def healthy(self, seconds: float) -> bool:
        return until(lambda: self.status().get("health") == "healthy", seconds)

    def node(self, name: str) -> Json:
        return next((node for node in self.status()["nodes"] if node["name"] == name), {})

    def writer(self) -> str:
        return next((node["name"] for node in self.status()["nodes"] if node["role"] == "writer"), "")

    def session(self, name: str | None = None, **login: Option) -> Session:
        return Session(self.node(name)["dsn"] if name else self.status()["dsn"], **login)

    def log(self, name: str) -> str:
        with open(f"{self.dir}/{name}.log", errors="replace") as file:
            return file.read()

    def metrics(self, name: str) -> dict[str, float]:
        try:
            lines = _web.open(f"http://127.0.0.1:{self.nodes[name]['port'] + 1}/metrics", timeout=3).read().decode().splitlines()
        except OSError:
            return {}
        return {line.rsplit(" ", 1)[0].removeprefix("ledgerline_"): float(line.rsplit(" ", 1)[1]) for line in lines if not line.startswith("#")}

    def archived(self, session: Session, seconds: float = 30) -> bool:
        """Waits until `status` says that the archive has all that the session has seen, with no gap."""

        def number(lsn: str) -> list[int]:
            return [int(part, 16) for part in lsn.replace(":", "/").split("/")]

        wanted = number(session.must("SHOW ledgerline.lsn")[0][0])

        def has_it(it: Json | None) -> bool:
            return it is not None and number(it["lsn"]) >= wanted and not it["open_gap"]

        return until(lambda: has_it(self.status().get("archive")), seconds)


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
