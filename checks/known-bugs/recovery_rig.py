"""A cluster with one network namespace for each node, so that links can be cut, one way too, or slowed. It needs root.

Importing this runs the script again in a private network, which routes between the nodes. Clients live there.
Nothing outside that network is touched, and nothing outlives the script.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import Self

import psycopg

from rig import Json, Option, Session, args, until

_here = os.readlink("/proc/self/ns/net")
if os.environ.get("CASE_OUTER_NETWORK", _here) == _here:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"CASE_OUTER_NETWORK": _here})


def shell(*words: object, text: str | None = None) -> None:
    subprocess.run([str(word) for word in words], input=text, text=True, check=True, stdout=subprocess.DEVNULL)


class Networked:
    """Keywords are keys of cluster.toml. Nodes are db-1.., store-a1, store-b1, store-c1, store-a2.. and meta."""

    def __init__(self, databases: int = 2, stores: int = 6, last_resort: Sequence[str] = (), **settings: Option) -> None:
        self.settings = dict(groups=8, cache_mb=128, journal_mb=32, storage_cache_mb=64, threads=4, no_tls=True, insecure=True) | settings
        names = [(f"db-{i + 1}", "db", "abc"[i % 3]) for i in range(databases)]
        names += [(f"store-{'abc'[i % 3]}{i // 3 + 1}", "storage", "abc"[i % 3]) for i in range(stores)] + [("meta", "meta", "")]
        self.nodes = {name: dict(role=role, zone=zone, ip=f"10.78.{i + 1}.2", link=f"link{i + 1}") for i, (name, role, zone) in enumerate(names)}
        self.last_resort = last_resort
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        self.holders: dict[str, subprocess.Popen[bytes]] = {}

    def names(self, role: str | None = None) -> list[str]:
        return [name for name, node in self.nodes.items() if role in (None, node["role"])]

    def __enter__(self) -> Self:
        self.dir = tempfile.mkdtemp(prefix="case-")
        self.memory = tempfile.mkdtemp(prefix="case-", dir="/dev/shm")
        try:
            self.wire()
            self.configure()
            self.start("meta", "db-1", *self.names("storage"))
            assert until(lambda: self.status().get("writable"), 60), "the cluster did not open"
            self.start(*self.names("db"))
            assert until(lambda: self.status().get("health") == "healthy", 60), "the cluster did not become healthy"
            self.dsns = {node["name"]: node.get("dsn") for node in self.status()["nodes"]}
            self.dsn = self.status()["dsn"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for child in [*self.children.values(), *self.holders.values()]:
            child.kill()
            child.wait()
        for folder in self.dir, self.memory:
            shutil.rmtree(folder, ignore_errors=True)

    def wire(self) -> None:
        shell("ip", "link", "set", "lo", "up")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:  # of the private network only
            file.write("1")
        shell("nft", "-f", "-", text="table ip links { chain forward { type filter hook forward priority 0; }; }\nflush chain ip links forward\n")
        for name, node in self.nodes.items():
            holder = self.holders[name] = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
            assert until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, 0.005)  # noqa: B023 (it is called at once)
            ip, link = node["ip"], f"l{holder.pid}"
            node["link"] = link
            shell(
                "ip",
                "-batch",
                "-",
                text=f"link add name {link} type veth peer name eth0 netns {holder.pid}\naddr add {ip[:-1]}1/24 dev {link}\nlink set {link} up\n",
            )
            shell(
                *self.inside(name), "ip", "-batch", "-", text=f"link set lo up\naddr add {ip}/24 dev eth0\nlink set eth0 up\nroute add default via {ip[:-1]}1\n"
            )

    def inside(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def configure(self) -> None:
        shell(args.binary, "certs", "--out", f"{self.dir}/secrets")
        lines = ['secrets = "secrets"'] + [f"{key} = {json.dumps(value)}" for key, value in self.settings.items()]
        for name, node in self.nodes.items():
            lines += ["[[node]]", f'name = "{name}"', f'role = "{node["role"]}"', f'listen = "{node["ip"]}:{args.port + 1}"']
            lines += [f'zone = "{node["zone"]}"'] * bool(node["zone"]) + ["last_resort = true"] * (name in self.last_resort)
            lines += [f'sql = "{node["ip"]}:{args.port}"' if node["role"] == "db" else f'data = "data/{name}"']
        with open(f"{self.dir}/cluster.toml", "w") as file:
            file.write("\n".join(lines) + "\n")

    def running(self, name: str) -> bool:
        return name in self.children and self.children[name].poll() is None

    def start(self, *names: str) -> None:
        for name in [name for name in names if not self.running(name)]:
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.children[name] = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL", *self.inside(name), args.binary, "node", name, "--config", f"{self.dir}/cluster.toml"],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | {"LEDGERLINE_MEMORY_DIR": f"{self.memory}/{name}", "LEDGERLINE_MACHINE_ID": name},
                )

    def kill(self, *names: str) -> None:
        for name in names:
            self.children[name].kill()
        for name in names:
            self.children[name].wait()

    def signal(self, name: str, number: int) -> None:
        self.children[name].send_signal(number)

    def call(self, *words: str, timeout: float = 100) -> subprocess.CompletedProcess[str]:
        return subprocess.run([args.binary, *words, "--config", f"{self.dir}/cluster.toml"], capture_output=True, text=True, timeout=timeout)

    def status(self) -> Json:
        return json.loads(self.call("status", "--json").stdout or "{}")

    def writer(self) -> str | None:
        return next((node["name"] for node in self.status().get("nodes", []) if node["role"] == "writer"), None)

    def session(self, name: str | None = None) -> Session:
        return Session(self.dsns[name] if name else self.dsn)

    def log(self, name: str) -> str:
        with open(f"{self.dir}/{name}.log", errors="replace") as file:
            return file.read()

    def http(self, name: str, path: str) -> int:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.nodes[name]['ip']}:{args.port + 2}{path}", timeout=3).status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return 0

    def rule(self, these: Sequence[str], those: Sequence[str], what: str) -> None:
        def ips(names: Sequence[str]) -> str:
            return "{ " + ", ".join(self.nodes[name]["ip"] for name in names) + " }"

        shell("nft", "-f", "-", text=f"add rule ip links forward ip saddr {ips(these)} ip daddr {ips(those)} {what}\n")

    def cut(self, these: Sequence[str], those: Sequence[str]) -> None:
        self.rule(these, those, "drop")
        self.rule(those, these, "drop")

    def forbid_dialling(self, these: Sequence[str], those: Sequence[str]) -> None:
        """Connections that these open to those are dropped. The ones that those open to these work."""
        self.rule(these, those, f"tcp dport {args.port + 1} drop")

    def mend(self) -> None:
        shell("nft", "flush", "chain", "ip", "links", "forward")

    def throttle(self, name: str, mbit: float | None, inward: bool = False) -> None:
        """Limits what the node sends, or receives. None lifts the limit."""
        where, device = ([], self.nodes[name]["link"]) if inward else (self.inside(name), "eth0")
        if mbit is None:
            subprocess.run([*where, "tc", "qdisc", "del", "dev", device, "root"], capture_output=True)
        else:
            shell(*where, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", f"{mbit}mbit", "burst", "128k", "latency", "20ms")


class Payer(threading.Thread):
    """Commits a small row every 50 ms, on whichever node is the writer, and notes when each was acknowledged."""

    def __init__(self, cluster: Networked) -> None:
        super().__init__(daemon=True)
        cluster.session().must("CREATE TABLE IF NOT EXISTS paid (id bigint PRIMARY KEY)")
        self.dsn, self.stopped = cluster.dsn, False
        self.errors: list[str] = []
        self.acknowledged: list[float] = []
        self.start()

    def run(self) -> None:
        while not self.stopped:
            try:
                with psycopg.connect(self.dsn, autocommit=True, connect_timeout=2) as link:
                    while not self.stopped:
                        link.execute(f"INSERT INTO paid VALUES ({time.time_ns()})")
                        self.acknowledged.append(time.monotonic())
                        time.sleep(0.05)
            except psycopg.Error as error:
                self.errors.append(error.sqlstate or "connection lost")
                time.sleep(0.1)

    def since(self, moment: float) -> int:
        return sum(at > moment for at in self.acknowledged)

    def longest_gap(self, moment: float) -> float:
        times = [moment, *(at for at in self.acknowledged if at > moment), time.monotonic()]
        return max(b - a for a, b in zip(times, times[1:], strict=False))
