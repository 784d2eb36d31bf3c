"""Moves a loaded cluster, a node at a time, to a build whose acknowledgments have another form.

The second build is this tree with next-release.patch. Halfway, two nodes go back and forth again.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
import cluster_rig
from cluster_rig import ROOT, LocalCluster, output, series

HERE = Path(__file__).resolve().parent
PATIENCE_SECONDS = 120


def build(tree: Path) -> Path:
    output("cargo", "build", "--workspace", "--locked", "--profile", "quick", "--bin", "ledgerline", cwd=tree)
    return tree / "target/quick/ledgerline"


def build_next_release() -> Path:
    tree = ROOT / "target/next-release"
    for name in output("git", "ls-files", "-z", cwd=ROOT).split("\0")[:-1]:
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(ROOT / name, tree / name)
    output("patch", "-p1", "--input", HERE / "next-release.patch", cwd=tree)
    return build(tree)


def until(what: str, holds: Callable[[], bool]) -> None:
    assert cluster_rig.until(holds, PATIENCE_SECONDS, pause=0.1), f"never: {what}"


class Cluster(LocalCluster):
    def versions_sent(self) -> set[float]:
        return {series(node["http"])["wire_version"] for node in self.members()}

    def restart(self, name: str, binary: Path) -> None:
        self.signal(signal.SIGTERM, [self.member(name)])
        assert self.stopped_within(PATIENCE_SECONDS, [name]), f"never: {name} has stopped"
        self.start(name, binary)
        self.run("status", "--wait", PATIENCE_SECONDS)


def upgrade(cluster: Cluster, old: Path, new: Path) -> None:
    before = int(re.findall(r"wire (\d+)", output(old, "--version"))[0])
    # A node that has just started sends the last release's messages, until it has read that the cluster needs none.
    until("every node sends this build's messages", lambda: cluster.versions_sent() == {before})
    *first, last = sorted((node["name"] for node in cluster.members()), reverse=True)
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
    assert not any(node["up"] for node in Cluster(old, cluster.dir).members()), "the old build is still answered"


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
        cluster, report = Cluster(new, Path(scratch) / "cluster"), Path(scratch) / "report.json"
        try:
            cluster.up("--port", args.port, binary=old)
            cluster.run("bench", "--riders", 100_000, "--seconds", 0, binary=old)
            load = ["--rate", args.rate, "--lookup-rate", args.rate, "--seconds", 3600, "--json", report, "--quiet"]
            with subprocess.Popen(cluster.command_line("bench", *load, binary=old)) as bench:
                try:
                    upgrade(cluster, old, new)
                finally:
                    bench.send_signal(signal.SIGINT)
            assert bench.returncode == 0, "the ledger differs from what clients were told"
            stall_ms = json.loads(report.read_text())["overall"]["payments"]["longest_stall_ms"]
            print(f"Upgraded. The longest pause in commits was {stall_ms:.0f} ms.")
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
