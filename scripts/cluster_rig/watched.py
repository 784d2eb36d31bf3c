"""A cluster for scenarios that judge it: every fault is noted with its time, every command has a deadline, and a node may not end by itself.

A signal takes effect some time after it is sent, so a check could wrongly blame a node that answered just after it was "paused".
`pause` and `kill` therefore return only once no thread of the nodes can run. They return that time, and the checks' windows begin there.
"""

import filecmp
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from random import Random

from cluster_rig.cluster import Cluster, Json, Program
from cluster_rig.processes import Failure, Process, freeze, send, stat, states
from cluster_rig.waiting import until


class Watched(Cluster):
    """Lives in `root/cluster`. `note` records its arguments as an event, and returns the time."""

    supervised = False  # whether the checker itself started each process
    status_seconds = 5

    def __init__(self, binary: Program, root: Path, up_args: Sequence[str], note: Callable[..., float], by_config: bool = False) -> None:
        super().__init__(binary, root / "cluster", by_config)
        self.root, self.up_args, self.note = root, up_args, note
        self.lasting: set[str] = set()  # killed nodes that `heal` leaves dead
        self.harmed: set[str] = set()  # nodes whose disks were damaged or put back, so that they may be set aside
        self.nodes: dict[str, Json] = {}
        self.process: dict[str, Process] = {}
        self.paused: dict[tuple[str, ...], list[Process]] = {}
        self.killed: set[str] = set()
        self.calls: list[subprocess.Popen[bytes]] = []

    def call(self, *args: object, wait: float, must_return: bool = True) -> None:
        with open(self.root / "cli.log", "a") as log:  # a file: daemons would hold a pipe open
            child = subprocess.Popen(self.command_line(*args), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.calls.append(child)
        until(lambda: child.poll() is not None, wait)
        if child.returncode or (child.returncode is None and must_return):
            said = (self.root / "cli.log").read_text().strip().rsplit("\n", 1)[-1]
            raise Failure(f"`{args[0]}` " + (f"exited {child.returncode}: {said}" if child.returncode else f"took over {wait} s"))

    def up(self, wait: float) -> None:
        self.note("up")
        self.call("up", *self.up_args, "--detach", wait=wait)
        self.killed.clear()
        self.list_nodes()

    def list_nodes(self) -> None:
        status = self.status()
        self.dsn, self.nodes = status["dsn"], {n["name"]: n for n in status["nodes"]}

    def status(self) -> Json:
        status = super().status()
        for node in status["nodes"]:  # a process older than this checker cannot be ours
            if node["pid"] and (s := stat(node["pid"])) and int(s[19]) >= int(stat("self")[19]):
                self.process[node["name"]] = (node["pid"], s[19])
        return status

    def names(self, *roles: str) -> list[str]:
        return sorted(name for name, node in self.nodes.items() if not roles or node["role"] in roles)

    def writer(self) -> str:
        found = until(self.live_writers, 5)
        if len(found) != 1:
            raise Failure(f"status names {len(found)} live writers")
        return found[0]

    def repaired(self) -> bool:
        groups = self.status()["groups"]
        return groups["by_copies"].get("6") == groups["total"]

    def running(self, name: str) -> bool:
        return name in self.process and bool(states(self.process[name]))

    def exited(self, names: Iterable[str]) -> list[str]:
        """Those that ended by themselves."""
        starting = {call.args[2] for call in self.calls if call.poll() is None and isinstance(call.args, list)}
        self.status()
        return [name for name in names if name not in self.killed | starting and not self.running(name)]

    def roots(self, names: Sequence[str]) -> list[Process]:
        if not all(map(self.running, names)):
            self.status()
        if dead := [name for name in names if not self.running(name)]:
            raise Failure(f"not running, though the checker did not kill them: {dead}")
        return [self.process[name] for name in names]

    def pause(self, *names: str) -> float:
        """Returns a time from which none of them runs; so does kill."""
        self.paused[names] = freeze(self.roots(names))
        return self.note("pause", *names)

    def resume(self, *names: str) -> float:
        """Wakes the nodes of one pause call. Returns a time until which none of them ran."""
        before = self.note("resume", *names)
        send(reversed(self.paused.pop(names)), signal.SIGCONT)
        return before

    def kill(self, *names: str) -> float:
        doomed = freeze(self.roots(names))  # frozen first, so that none sees another die
        send(doomed, signal.SIGKILL)
        if not until(lambda: not any(map(states, doomed)), 10):
            raise Failure("a process did not die on SIGKILL")
        self.killed.update(names)
        return self.note("kill", *names)

    def start(self, *names: str) -> None:
        for name in names:
            self.note("start", name)
            self.killed.discard(name)
            self.call("start", name, wait=0.5, must_return=False)  # it may wait for a quorum

    def heal(self) -> None:
        for names in list(self.paused):
            self.resume(*names)
        self.start(*sorted(self.killed - self.lasting, key=lambda name: (self.nodes[name]["role"] in ("writer", "replica"), name)))

    def data_dir(self, name: str) -> Path:
        path = (self.dir / self.nodes[name]["data_dir"]).resolve()
        if self.dir not in path.parents:
            raise Failure(f"{name}'s data_dir {path} is outside the cluster's folder")
        return path

    def copy_disk(self, name: str) -> None:
        """Keeps a crash-consistent copy of a running node's folder, for old_disk."""
        self.pause(name)
        subprocess.run(["cp", "-a", "--reflink=auto", self.data_dir(name), self.root / f"old-{name}"], check=True)
        self.resume(name)

    def old_disk(self, name: str) -> None:
        self.note("old disk", name)
        self.harmed.add(name)
        shutil.rmtree(self.data_dir(name))
        (self.root / f"old-{name}").rename(self.data_dir(name))

    def overwrite_disk(self, name: str) -> None:
        """As old_disk, but as a snapshot of the device would: no file that stays is made anew, nor written if it is the same."""
        self.note("old disk", name)
        self.harmed.add(name)
        old = self.root / f"old-{name}"
        for path in self.data_dir(name).iterdir():
            if not (old / path.name).exists():
                path.unlink()
        for path in old.iterdir():
            target = self.data_dir(name) / path.name
            if not target.exists() or not filecmp.cmp(path, target, shallow=False):
                shutil.copyfile(path, target)
        shutil.rmtree(old)

    def delete_former_disks(self, name: str) -> None:
        """What the runbook has an operator do about DiskSetAside. The audit shows whether a commit was lost."""
        for identity in self.data_dir(name).glob("*-identity"):
            self.note("delete former disk", name)
            for path in self.data_dir(name).glob(identity.name.replace("identity", "*")):
                path.unlink(missing_ok=True)

    def empty_disk(self, name: str) -> None:
        self.note("empty disk", name)
        for entry in self.data_dir(name).iterdir():
            shutil.rmtree(entry) if entry.is_dir() and not entry.is_symlink() else entry.unlink()

    def damage(self, name: str, kind: str, how: str, random: Random) -> None:
        """Flips bits in, halves or deletes each file whose name holds `kind`."""
        self.note("damage", name, kind, how)
        self.harmed.add(name)
        if not (paths := list(self.data_dir(name).glob(f"*{kind}*"))):
            raise Failure(f"{name} has no file of {kind} to damage")
        for path in paths:
            size = path.stat().st_size
            with open(path, "r+b") as file:
                for at in random.sample(range(size), min(size, 20)) if how == "flip" else []:
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << random.randrange(8)]), at)
                file.truncate(size // 2 if how == "halve" else size)
            if how == "delete":
                path.unlink()

    def down(self) -> None:
        for child in self.calls:
            child.kill()  # does nothing to those that have returned
        with suppress(Failure, KeyError):
            self.status()
        try:
            self.call("down", wait=20)
        finally:
            self.calls[-1].kill()
            ours = [*self.process.values(), *(p for tree in self.paused.values() for p in tree)]
            until(lambda: not any(map(states, ours)), 3)
            left = [p for p in ours if states(p)]
            send(freeze(left), signal.SIGKILL)
        if left:
            raise Failure(f"`down` left {len(left)} processes running")
