"""What the storage cases share: metrics, clusters on small disks, and rows that do not compress."""
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable

from rig import Cluster, Json, Option, T


def metric(node: Json, name: str) -> float:
    text = urllib.request.urlopen(node["http"] + "metrics", timeout=10).read().decode()
    return sum(float(it) for it in re.findall(rf"^ledgerline_{name}(?:{{.*}})? (\S+)$", text, re.M))


def noise(seed: object, pieces: int) -> str:
    """SQL for 32 bytes of bytea for each piece."""
    return "||".join(f"sha256(int8send(({seed})::int8 * 64 + {at}))" for at in range(pieces))


def within(seconds: float, test: Callable[[], T]) -> T:
    deadline = time.monotonic() + seconds
    while not (outcome := test()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return outcome


def own_mounts() -> None:
    """Runs the script again in a mount namespace of its own."""
    if not os.environ.get("OWN_MOUNTS"):
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvpe("unshare", ["unshare", "--mount", *user, sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


class SmallDisks(Cluster):
    """Each storage node's new folder is moved to a tmpfs of `disk_mb`. Call `own_mounts` first."""

    def __init__(self, disk_mb: int, **options: Option) -> None:
        super().__init__(**options)
        self.disk_mb = disk_mb
        self.mounts: list[str] = []

    def call(self, *words: str, **options: Option) -> subprocess.CompletedProcess[str]:
        outcome = super().call(*words, **options)
        if words[0] == "up" and not self.mounts and not outcome.returncode:
            assert os.environ.get("OWN_MOUNTS")
            folders = [node["data_dir"] for node in self.nodes("storage")]
            super().call("down")
            for folder in folders:
                os.rename(folder, folder + ".old")
                os.mkdir(folder)
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_mb}m,mode=700", "none", folder], check=True)
                self.mounts.append(folder)
                shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
                shutil.rmtree(folder + ".old")
            outcome = super().call("up", "--detach")
        return outcome

    def __exit__(self, *_: object) -> None:
        self.call("down")
        for folder in self.mounts:
            subprocess.run(["umount", "--lazy", folder])
        shutil.rmtree(self.dir, ignore_errors=True)

    def used_mb(self) -> list[int]:
        return [shutil.disk_usage(it).used >> 20 for it in self.mounts]
