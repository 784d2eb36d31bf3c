"""A cluster as its operator sees it: through the command line, signals and the logs.

    cluster = LocalCluster("target/release/ledgerline", directory)
    cluster.up("--port", 9000, *flags(storage_nodes=6, no_tls=True))
    cluster.signal(signal.SIGKILL, cluster.members("writer"))
    assert cluster.writable_within(20)
    cluster.down()
"""

import json
import os
import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from cluster_rig.processes import Failure
from cluster_rig.waiting import until

# What `ledgerline status --json` prints, or a part of it, such as one entry of `nodes`.
Json = dict[str, Any]
Program = str | Path
# The exit code of a command that did not end, as timeout(1) has it.
TIMED_OUT = 124


def flags(**options: object) -> list[str]:
    """Turns `cache_mb=8, no_tls=True` into `--cache-mb=8 --no-tls`."""
    return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in options.items()]


class Cluster:
    """The operator's commands, whoever starts the nodes. With `by_config` they are given the cluster's file instead of its directory."""

    # How long any command may take, and how long `status` may if that differs. None is for ever.
    command_seconds: float | None = None
    status_seconds: float | None = None
    # Whether `tool` gives the exit code TIMED_OUT for a command that takes longer, instead of raising TimeoutExpired.
    tolerates_timeouts = False
    # The commands' environment, if it is not this script's.
    environment: Mapping[str, str] | None = None

    def __init__(self, binary: Program, directory: Path | str, by_config: bool = False) -> None:
        self.binary, self.dir = binary, Path(directory)
        self.where = ["--config", str(self.dir / "cluster.toml")] if by_config else ["--dir", str(self.dir)]

    def command_line(self, *words: object, binary: Program | None = None) -> list[str]:
        return [str(binary or self.binary), *map(str, words), *self.where]

    def tool(self, *words: object, binary: Program | None = None, timeout: float | None = None) -> subprocess.CompletedProcess[str]:
        """Runs a command that may fail, and keeps what it prints."""
        command = self.command_line(*words, binary=binary)
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout or self.command_seconds, env=self.environment)
        except subprocess.TimeoutExpired:
            if not self.tolerates_timeouts:
                raise
            return subprocess.CompletedProcess(command, TIMED_OUT, "", "timed out")

    def run(self, *words: object, binary: Program | None = None) -> str:
        """Runs a command that must succeed, and returns its output. Its progress and its errors go to this script's standard error."""
        command = self.command_line(*words, binary=binary)
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=self.command_seconds, env=self.environment)
        if done.returncode:
            raise Failure(f"`{' '.join(command)}` exited with {done.returncode}. {done.stdout}")
        return done.stdout

    def status(self) -> Json:
        try:
            done = self.tool("status", "--json", timeout=self.status_seconds)
        except subprocess.TimeoutExpired as error:
            raise Failure(f"`status --json` gave no answer: {error}") from None
        try:
            return json.loads(done.stdout)
        except ValueError as error:
            raise Failure(f"`status --json` gave no answer: {done.stderr.strip() or error}") from None

    def members(self, role: str | None = None, zone: str | None = None) -> list[Json]:
        """Returns the entries of `status` for the nodes that have this role and this zone now."""
        return [node for node in self.status()["nodes"] if role in (None, node["role"]) and zone in (None, node.get("zone"))]

    def member(self, name: str) -> Json:
        return {node["name"]: node for node in self.members()}[name]

    def live_writers(self) -> list[str]:
        return [node["name"] for node in self.members("writer") if node["up"]]

    def writable_within(self, seconds: float, pause: float = 0.2) -> bool:
        return until(lambda: self.status()["writable"], seconds, pause)

    def healthy_within(self, seconds: float, pause: float = 0.2) -> bool:
        return until(lambda: self.status()["health"] == "healthy", seconds, pause)

    def logged(self, text: str) -> list[str]:
        """Returns the lines of the nodes' logs that hold `text`, each after its node's name."""
        logs = sorted(self.dir.glob("logs/*.log"))
        return [f"{log.stem}: {line}" for log in logs for line in log.read_text(errors="replace").splitlines() if text in line]


class LocalCluster(Cluster):
    """A cluster that `ledgerline up`, `restore` or `clone` makes in a directory."""

    def up(self, *options: object, binary: Program | None = None) -> None:
        """Makes the cluster, or restarts the one that is there."""
        self.run("up", "--detach", *options, binary=binary)

    def down(self) -> None:
        """Stops whatever runs. It is for cleaning up, so it prints a failure instead of raising it, and the cluster need not exist."""
        if self.dir.exists():
            subprocess.run(self.command_line("down"), stdout=subprocess.DEVNULL, timeout=self.command_seconds, env=self.environment)

    def start(self, name: str, binary: Program | None = None) -> None:
        self.run("start", name, binary=binary)

    def pid(self, name: str) -> int:
        """Reads a node's process id from its file, which is quick even while `status` waits for paused nodes."""
        return int((self.dir / f"run/{name}.pid").read_text().split()[0])

    def signal(self, how: int, nodes: Iterable[Json | str]) -> None:
        """Kills, pauses or resumes nodes, which are entries of `status` or names. It waits for nothing."""
        for node in nodes:
            os.kill(self.pid(node) if isinstance(node, str) else node["pid"], how)

    def stopped_within(self, seconds: float, names: Iterable[str]) -> bool:
        awaited = set(names)
        return until(lambda: not any(node["pid"] for node in self.members() if node["name"] in awaited), seconds, pause=0.1)
