"""The networked cluster of scripts/cluster_rig, for faults that are drawn at random.

A node that is already dead, or a status that does not come, ends a scenario there. Here it is recorded, and the run goes on."""

import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
import cluster_rig
from cluster_rig import Failure, Networked, node_table, shell
from events import Log
from standby import Standby

NO_DIAL = """add set ip links no_dial { type ipv4_addr . ipv4_addr; }
add rule ip links forward ip saddr . ip daddr @no_dial tcp flags & (syn | ack) == syn drop
"""


def until(test: Callable[[], object], seconds: float) -> bool:
    """Polls slowly, since most tests here start a process."""

    def paced() -> bool:
        if not (holds := bool(test())):
            time.sleep(0.23)
        return holds

    return cluster_rig.until(paced, seconds)


class Fleet(Networked):
    command_seconds = status_seconds = 60
    tolerates_timeouts = True

    def __init__(self, binary: str, root: Path, settings: dict[str, Any], etcd: bool, log: Log) -> None:
        def note(what: str, *names: str) -> float:
            log.put("fault", what=what, names=names)
            return time.monotonic()

        super().__init__(binary, root, {f"--{key}": value for key, value in settings.items()}, note)
        self.log, self.etcd = log, etcd
        if not etcd:
            members = [self.nodes.pop(name) for name in self.names("meta")]
            self.nodes["meta"] = members[0] | {"name": "meta", "zone": "", "data_dir": "data/meta"}
        self.dbs: list[str] = self.names("replica")
        self.stores: list[str] = [name for name in self.nodes if name in self.names("storage")]  # in the order of cluster.toml
        self.metas: list[str] = self.names("meta")
        self.all = self.metas + self.stores + self.dbs
        self.disks = [*self.stores, *self.metas, "archive"] if self.disk_mb else []
        self.stopped: set[str] = set()
        self.shaped: set[str] = set()
        self.failed: set[str] = set()
        self.through_gateway: dict[str, str] = {}  # how clients reach the writer and the replicas, if there is a gateway
        self.standby: Standby | None = None

    def prepare(self) -> None:
        self.wire()
        shell("nft", "-f", "-", text=NO_DIAL)
        self.configure()
        self.memory.mkdir()
        shell("mount", "-t", "tmpfs", "tmpfs", self.memory)
        if not self.etcd:
            path = self.dir / "cluster.toml"
            lines = [line for line in path.read_text().splitlines() if not line.startswith("etcd =")]
            path.write_text("\n".join([*lines, node_table(name="meta", role="meta", listen=f"{self.nodes['meta']['ip']}:7400", data="data/meta")]))
        if self.disk_mb:
            self.data_dir("archive").mkdir()
            shell("mkfs.ext4", "-q", "-m0", self.root / "archive.img", f"{self.disk_mb}M")
            self.mount("archive")
            (self.data_dir("archive") / "lost+found").rmdir()
        login = f"port=5432 dbname=ledgerline user=ledgerline connect_timeout=2 password={(self.dir / 'secrets/password').read_text().strip()}"
        hosts = {name: str(self.nodes[name]["ip"]) for name in self.dbs}
        self.dsns = {name: f"host={host} {login}" for name, host in hosts.items()}
        self.dsns["writer"] = f"host={','.join(hosts.values())} target_session_attrs=read-write {login}"

    def add_gateway(self) -> None:
        """It has a namespace of its own, so that it can be cut off from nodes. It is not among `all`, which are the cluster's members."""
        ip = f"10.66.{len(self.nodes) + 9}.2"
        self.nodes["gateway"] = {"name": "gateway", "role": "gateway", "zone": "", "ip": ip, "data_dir": False}
        self.plug_in("gateway")
        shell(self.binary, "certs", "--out", self.dir / "secrets", "--gateway", "gateway", "--hosts", ip)
        self.start("gateway")
        login = self.dsns["db-1"].split(" ", 2)[2] + f" sslmode=verify-full sslrootcert={self.dir}/secrets/ca.pem channel_binding=require"
        self.through_gateway = {"writer": f"host={ip} port=6432 {login}", "replicas": f"host={ip} port=6433 {login}"}

    def data_dir(self, name: str) -> Path:
        return self.dir / "data" / name

    def mount(self, name: str) -> None:
        """With these options ext4 syncs little by itself, so a missing fsync shows."""
        shell("mount", "-o", "loop,discard,commit=60,noauto_da_alloc", self.root / f"{name}.img", self.data_dir(name))

    def command(self, name: str) -> list[Any]:
        if name == "gateway":
            nodes, listen = ",".join(f"{self.nodes[db]['ip']}:5432" for db in self.dbs), f"{self.nodes[name]['ip']}:6432"
            return [self.binary, "gateway", "--secrets", self.dir / "secrets/gateways/gateway", "--nodes", nodes, "--listen", listen, "--threads", "2"]
        return self.command_line("node", name) if name == "meta" else super().command(name)

    def record_tool(self, done: subprocess.CompletedProcess[str]) -> None:
        """For a command that must succeed."""
        self.log.put("tool", words=list(map(str, done.args)), code=done.returncode, output=(done.stdout + done.stderr)[-800:])

    def status(self) -> dict[str, Any]:
        try:
            return super().status()
        except Failure:
            return {"writable": False, "health": "no answer", "nodes": [], "problems": []}

    def record_grouped_calls(self) -> None:
        for node in self.status()["nodes"]:
            if (name := node["name"]) in self.dbs and node["up"] and name in self.children:
                self.nodes[name]["http"] = node["http"]
                for line in self.get(name, "metrics")[1].splitlines():
                    if line.startswith("ledgerline_grouped_calls_total "):
                        self.log.put("grouped", node=name, process=self.children[name].pid, calls=int(line.split()[1]))

    def writer(self) -> str | None:  # type: ignore[override]
        return next(iter(self.live_writers()), None)

    def healthy(self) -> bool:
        """Also deletes former disks that were set aside, as the runbook says, but only where a fault gave cause."""
        status = self.status()
        problems = json.dumps(status["problems"])
        if status["writable"] and "former disk" in problems:
            for name in self.harmed:
                self.delete_former_disks(name)
        return (
            status["writable"]
            and set(status["groups"]["by_copies"]) == {"6"}
            and all(n["up"] for n in status["nodes"])
            and not any(word in problems for word in ("store-", "copy", "copies", "repair"))
        )

    def start(self, *names: str) -> None:
        for name in names:
            if name in self.children and not self.running(name):
                self.log.put("fault", what="exited", names=[name], code=self.children.pop(name).returncode)
            if name not in self.children:
                super().start(name)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:  # type: ignore[override]
        self.note("kill" if how == signal.SIGKILL else "term", *names)
        for _ in self.children.stop(names, how, patience=20):
            self.note("term-ignored", *names)
        self.stopped -= set(names)

    def pause(self, *names: str) -> None:  # type: ignore[override]
        self.note("pause", *names)
        for name in self.children.keys() & names:
            self.children[name].send_signal(signal.SIGSTOP)
            self.stopped.add(name)

    def reboot(self, *names: str) -> None:
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.memory / name, ignore_errors=True)
        self.note("reboot", *names)

    def slow(self, name: str, rate: str) -> None:
        shell(*self.inside(name), *f"tc qdisc replace dev eth0 root tbf rate {rate} burst 64kb latency 200ms".split())
        self.shaped.add(name)
        self.note("slow", name, rate)

    def fail_disks(self, *names: str) -> float:
        failed = super().fail_disks(*names)
        self.failed.update(names)
        return failed

    def power_cut(self, *names: str) -> float:
        self.pause(*names)
        self.reboot(*names)
        return self.fail_disks(*names)

    def fill_disks(self, *names: str) -> None:
        for name in names:
            self.must_have_own_disk(name)
            subprocess.run(["fallocate", "-l", "100G", self.data_dir(name) / "filler"], capture_output=True)  # fails once the disk is full
        self.note("fill-disk", *names)

    def copy_disk(self, name: str) -> None:
        self.kill(name)
        shell("cp", "-a", self.data_dir(name), self.root / f"old-{name}")
        self.start(name)

    def old_disk(self, name: str) -> None:
        """Copies into the folder, which may be a mount point."""
        self.empty_disk(name)
        shell("cp", "-a", f"{self.root}/old-{name}/.", self.data_dir(name))
        shutil.rmtree(self.root / f"old-{name}")
        self.harmed.add(name)
        self.note("old disk", name)

    def heal(self) -> None:
        self.thaw()
        if self.failed:
            self.kill(*self.failed)
            self.remount(*self.failed)
            self.failed.clear()
        for path in self.dir.glob("data/*/filler"):
            path.unlink()
        self.mend()
        shell("nft", "flush set ip links no_dial")
        while self.shaped:
            shell(*self.inside(self.shaped.pop()), "tc", "qdisc", "del", "dev", "eth0", "root")
        while self.stopped:
            self.children[self.stopped.pop()].send_signal(signal.SIGCONT)
        self.start(*self.all, *["gateway"] * bool(self.through_gateway))
        if self.standby:
            self.standby.heal()

    def down(self) -> None:
        super().down()
        if self.disk_mb:
            subprocess.run(["umount", "--lazy", self.data_dir("archive")])

    def delete_disks(self) -> None:
        for path in [self.dir / "data", *self.root.glob("old-*")]:
            shutil.rmtree(path, ignore_errors=True)
        for path in self.root.glob("*.img"):
            path.unlink()
