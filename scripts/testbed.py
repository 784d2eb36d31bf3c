"""A cluster that crates/testbed starts, breaks and stops on a script's behalf."""

import json
import subprocess
import sys
from pathlib import Path

from benchmark_rig import ROOT, output

PROGRAM = "ledgerline-testbed"


def program(binary):
    """The testbed that was built along with the binary under test, or else one that is built now."""
    beside = Path(binary).absolute().with_name(PROGRAM)
    if beside.exists():
        return beside
    subprocess.run(["cargo", "build", "--quiet", "--release", "--locked", "-p", PROGRAM], cwd=ROOT, check=True)
    return ROOT / "target/release" / PROGRAM


class Testbed:
    """Runs for as long as its `with` block. `options` are the testbed's, and `up` those of `ledgerline up`."""

    def __init__(self, binary, folder, port, up, options=()):
        self.binary, self.folder = binary, Path(folder)
        command = [program(binary), "cluster", "--binary", binary, "--dir", folder, "--port", port, *options, "--", *up]
        # In a session of its own, Ctrl-C does not reach it. It stops the cluster when this script ends.
        self.process = subprocess.Popen(map(str, command), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        self.await_reply()
        self.dsn = self.status()["dsn"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.communicate()

    def await_reply(self):
        if not self.process.stdout.readline():
            sys.exit("the testbed failed")

    def do(self, *words, nodes=()):
        """One of the actions in crates/testbed/src/scripted.rs. `nodes` are entries of `status`."""
        print(json.dumps([*map(str, words), *(node["name"] for node in nodes)]), file=self.process.stdin, flush=True)
        self.await_reply()

    def kill(self, nodes):
        self.do("signal", "kill", nodes=nodes)

    def pause(self, nodes):
        self.do("signal", "pause", nodes=nodes)

    def resume(self, nodes):
        self.do("signal", "resume", nodes=nodes)

    def start(self, nodes):
        self.do("start", nodes=nodes)

    def wipe(self, nodes):
        self.do("wipe", nodes=nodes)

    def run(self, *words):
        """An operator's command."""
        return output(self.binary, *words, "--dir", self.folder)

    def status(self):
        return json.loads(self.run("status", "--json"))
