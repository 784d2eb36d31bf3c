"""What the reproducers for standby regions share: clusters in one folder, each with a directory for its archive."""
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Self

from cluster_rig import LocalCluster, flags
from rig import Json, Option, Session, args, until


class Region(LocalCluster):
    command_seconds = 120

    def __init__(self, root: Path, name: str, port: int) -> None:
        super().__init__(args.binary, root / name)
        self.archive = root / f"{name}-archive"
        self.url = f"file://{self.archive}"
        self.shape = dict(port=port, storage_nodes=6, replicas=1, cache_mb=64, journal_mb=32, archive=self.url)

    def command_line(self, *words: object, binary: str | Path | None = None) -> list[str]:
        """The scripts mean a promotion after a disaster by `promote` alone, so they accept its loss where the program asks for that."""
        if words[0] == "promote" and not {"--planned", "--force"} & set(words):
            known = subprocess.run([self.binary, "promote", "--help"], capture_output=True, text=True).stdout
            words += ("--accept-loss",) * ("--accept-loss" in known)
        return super().command_line(*words, binary=binary)

    def create(self, **options: Option) -> Self:
        self.up(*flags(**(self.shape | dict(groups=8) | options)))
        return self

    def follow(self, source: "Region", **options: Option) -> Self:
        self.run("restore", "--from", source.url, "--follow", *flags(**(self.shape | options)))
        assert until(lambda: self.region().get("lag_ms") is not None, 30)
        return self

    def region(self) -> Json:
        return self.status().get("region") or {}

    def becomes(self, role: str, seconds: float = 30) -> bool:
        return until(lambda: self.region().get("role") == role, seconds)

    def session(self, **login: Option) -> Session:
        """On the leader, whether or not it takes commits."""
        leader = until(lambda: [node for node in self.members("writer") if node["up"]], 30)[0]
        return Session(leader["dsn"], target_session_attrs="any", **login)

    def send(self, how: int) -> None:
        """Kills, pauses or resumes every process of this region."""
        for file in sorted(self.dir.glob("run/*.pid")):
            try:
                pid = int(file.read_text().split()[0])
                if str(self.dir) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, how)
            except (OSError, ValueError, IndexError):
                pass

    def fail_in_a_move_from(self, source: "Region", how: int) -> None:
        """Begins a planned move, and has this region get a signal as soon as its claim is made. Returns once the source has stopped."""
        command = subprocess.Popen(self.command_line("promote", "--planned"), stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + 30
        while not any(re.fullmatch("successor[-0-9a-f]*", file.name) for file in source.archive.glob("*/terms/*")):
            assert time.monotonic() < deadline, "no claim was made"
            time.sleep(0.002)
        self.send(how)
        command.kill()
        assert source.becomes("stopped"), "the source did not stop"

    def move_to(self, standby: "Region") -> None:
        """The three steps of a planned move."""
        standby.run("promote", "--planned")
        self.run("rejoin", "--from", standby.url)


class Regions:
    """Gives up to three regions, which are stopped and deleted on leaving the `with` block."""

    def __init__(self, count: int = 2) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="regions-"))
        self.all = [Region(self.root, name, args.port + 33 * at) for at, name in enumerate(["west", "east", "north"][:count])]

    def __enter__(self) -> list[Region]:
        return self.all

    def __exit__(self, *_: object) -> None:
        for region in self.all:
            region.send(signal.SIGKILL)
        until(self.delete, 10)

    def delete(self) -> bool:
        shutil.rmtree(self.root, ignore_errors=True)
        return not self.root.exists()
