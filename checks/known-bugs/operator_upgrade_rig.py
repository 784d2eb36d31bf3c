"""A fleet in which each node runs a release of its own, and the manual's rolling upgrade."""
import signal

from operator_rig import Fleet
from rig import Option, args


class MixedFleet(Fleet):
    def __init__(self, old: str, **options: Option) -> None:
        super().__init__(binary=old, **options)
        self.old = old
        self.programs: dict[str, str] = {}

    def start(self, *names: str) -> None:
        for name in names:
            if name == "etcd":
                super().start(name)
            elif not self.running(name):
                machine, command = self.nodes[name]["machine"], self.command_line("node", name, binary=self.programs.get(name, self.old))
                self.spawn(name, command, LEDGERLINE_MEMORY_DIR=f"{self.memory}/{machine}", LEDGERLINE_MACHINE_ID=machine)

    def restart(self, name: str, program: str) -> None:
        self.stop(name, how=signal.SIGTERM)
        self.programs[name] = program
        self.start(name)

    def upgrade_storage(self) -> None:
        self.binary = args.binary
        if self.settings.get("archive"):
            self.run("init-archive")
        for name in self.names("storage"):
            self.restart(name, args.binary)
            assert self.healthy_within(60), self.problems()

    def upgrade(self) -> None:
        self.upgrade_storage()
        writer = self.writer()
        for name in sorted(self.names("db"), key=lambda name: name == writer):
            self.restart(name, args.binary)
        assert self.healthy_within(60), self.problems()
