"""Moves a loaded cluster, a node at a time, to a build whose acknowledgments have another form.

The second build is this tree with next-release.patch. Halfway, two nodes go back and forth again.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PATIENCE_SECONDS = 120


def run(*words: object, cwd: Path = ROOT) -> str:
    return subprocess.run([str(word) for word in words], cwd=cwd, check=True, text=True, stdout=subprocess.PIPE).stdout


def build(tree: Path) -> Path:
    run("cargo", "build", "--workspace", "--locked", "--profile", "quick", "--bin", "ledgerline", cwd=tree)
    return tree / "target/quick/ledgerline"


def build_next_release() -> Path:
    tree = ROOT / "target/next-release"
    for name in run("git", "ls-files", "-z").split("\0")[:-1]:
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(ROOT / name, tree / name)
    run("patch", "-p1", "--input", HERE / "next-release.patch", cwd=tree)
    return build(tree)


def until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.1)


class Cluster:
    def __init__(self, folder: Path, tool: Path) -> None:
        self.folder, self.tool = folder, tool

    def nodes(self) -> dict[str, Any]:
        shown = subprocess.run([self.tool, "status", "--json", "--dir", self.folder], check=False, stdout=subprocess.PIPE)
        return {node["name"]: node for node in json.loads(shown.stdout)["nodes"]}

    def versions_sent(self) -> set[float]:
        def of(url: str) -> float:
            with urllib.request.urlopen(url + "metrics") as page:
                return float(re.findall(r"^ledgerline_wire_version (\S+)", page.read().decode(), re.MULTILINE)[0])

        return {of(node["http"]) for node in self.nodes().values()}

    def restart(self, name: str, binary: Path) -> None:
        os.kill(self.nodes()[name]["pid"], signal.SIGTERM)
        until(f"{name} has stopped", lambda: self.nodes()[name]["pid"] is None)
        run(binary, "start", name, "--dir", self.folder)
        run(self.tool, "status", "--wait", PATIENCE_SECONDS, "--dir", self.folder)


def upgrade(cluster: Cluster, old: Path, new: Path) -> None:
    before = int(re.findall(r"wire (\d+)", run(old, "--version"))[0])
    # A node that has just started sends the last release's messages, until it has read that the cluster needs none.
    until("every node sends this build's messages", lambda: cluster.versions_sent() == {before})
    *first, last = sorted(cluster.nodes(), reverse=True)
    for name in first:
        cluster.restart(name, new)
    for binary in (old, new):
        cluster.restart(first[0], binary)
        cluster.restart(first[-1], binary)
    assert cluster.versions_sent() == {before}, "the messages changed while an old node ran"
    cluster.restart(last, new)
    until("every node sends the new messages", lambda: cluster.versions_sent() == {before + 1})
    cluster.restart(first[0], new)
    until("a restarted node sends them too", lambda: cluster.versions_sent() == {before + 1})
    assert not any(node["up"] for node in Cluster(cluster.folder, old).nodes().values()), "the old build is still answered"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=18400)
    parser.add_argument("--rate", type=int, default=5000, help="payments a second, and as many look-ups")
    parser.add_argument("--binary", type=Path, help="this tree's program, if it is built already")
    parser.add_argument("--next", type=Path, help="the second build, likewise")
    args = parser.parse_args()
    old = args.binary.resolve() if args.binary else build(ROOT)
    new = args.next.resolve() if args.next else build_next_release()
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as scratch:
        folder, report = Path(scratch) / "cluster", Path(scratch) / "report.json"
        try:
            run(old, "up", "--dir", folder, "--port", args.port, "--detach")
            run(old, "bench", "--dir", folder, "--riders", 100_000, "--seconds", 0)
            load = ["--rate", args.rate, "--lookup-rate", args.rate, "--seconds", 3600, "--json", report, "--quiet"]
            with subprocess.Popen([old, "bench", "--dir", folder, *map(str, load)]) as bench:
                try:
                    upgrade(Cluster(folder, new), old, new)
                finally:
                    bench.send_signal(signal.SIGINT)
            assert bench.returncode == 0, "the ledger differs from what clients were told"
            stall_ms = json.loads(report.read_text())["overall"]["payments"]["longest_stall_ms"]
            print(f"Upgraded. The longest pause in commits was {stall_ms:.0f} ms.")
        finally:
            run(new, "down", "--dir", folder)


if __name__ == "__main__":
    main()
