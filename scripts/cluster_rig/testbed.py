"""A cluster that crates/testbed starts, breaks and stops on a script's behalf."""

import json
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING

from cluster_rig.cluster import Cluster, Json
from cluster_rig.processes import ROOT

if TYPE_CHECKING:  # Python 3.10 lacks it, and can run the benchmarks.
    from typing import Self

PROGRAM = "ledgerline-testbed"


def program(binary: str | Path) -> Path:
    """The testbed that was built along with the binary under test, or else one that is built now."""
    beside = Path(binary).absolute().with_name(PROGRAM)
    if beside.exists():
        return beside
    subprocess.run(["cargo", "build", "--quiet", "--release", "--locked", "-p", PROGRAM], cwd=ROOT, check=True)
    return ROOT / "target/release" / PROGRAM


class Testbed(Cluster):
    """Runs for as long as its `with` block. `options` are the testbed's, and `up` those of `ledgerline up`."""

    def __init__(self, binary: str | Path, directory: str | Path, port: int, up: Iterable[object], options: Iterable[object] = ()) -> None:
        super().__init__(binary, directory)
        command = [program(binary), "cluster", "--binary", binary, "--dir", directory, "--port", port, *options, "--", *up]
        # In a session of its own, Ctrl-C does not reach it. It stops the cluster when this script ends.
        self.process = subprocess.Popen([str(word) for word in command], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        self.await_reply()
        self.dsn = self.status()["dsn"]

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.communicate()

    def await_reply(self) -> None:
        if not (self.process.stdout and self.process.stdout.readline()):
            sys.exit("the testbed failed")

    def do(self, *words: object, nodes: Iterable[Json] = ()) -> None:
        """One of the actions in crates/testbed/src/scripted.rs. `nodes` are entries of `status`."""
        print(json.dumps([*map(str, words), *(node["name"] for node in nodes)]), file=self.process.stdin, flush=True)
        self.await_reply()

    def kill(self, nodes: Iterable[Json]) -> None:
        self.do("signal", "kill", nodes=nodes)

    def pause(self, nodes: Iterable[Json]) -> None:
        self.do("signal", "pause", nodes=nodes)

    def resume(self, nodes: Iterable[Json]) -> None:
        self.do("signal", "resume", nodes=nodes)

    def start(self, nodes: Iterable[Json]) -> None:
        self.do("start", nodes=nodes)

    def wipe(self, nodes: Iterable[Json]) -> None:
        self.do("wipe", nodes=nodes)
