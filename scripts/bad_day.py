#!/usr/bin/env python3
"""The bad day: under steady load the writer's zone is lost, a disk turns slow, a storage node dies, and the zone returns empty.

The ledger is aged and has random keys, the caches are small, and the archive is on. Plain clients pay and look up through gateways.
The report gives each interval's p99, how long commits stopped at each fault, the replicas' lag, and whether every acknowledged payment is there.
It exits with 1 if a payment is missing, an answer was wrong or the day was not played as planned. A missed target is only reported.

Scaled down on one machine, as root, in network namespaces of its own:

    scripts/bad_day.py here --binary target/release/ledgerline --out /tmp/bad-day

On separate machines, as for machines.py. Each plays its own part of one timeline, so their clocks must agree, and none commands another:

    scripts/bad_day.py plan --out bin/plan --etcd e1,e2,e3 --db d1,…,d16 --storage s1,…,s24 --s3 b1 --gateways c1,…,c5 --set cache_mb=1600
    scripts/bad_day.py start --plan bin/plan --host s1 --data DATA --results RESULTS       (on every machine)
    scripts/bad_day.py load --data DATA                                                    (on the first gateway's; it resumes if interrupted)
    scripts/bad_day.py play --host s1 --data DATA --results RESULTS --at UNIX_TIME         (on every machine, a minute or more before that time)
    scripts/bad_day.py report FOLDER                                                       (which has a copy of each machine's results)

A light floor runs beside the load. It meets the hosts' noise and the load's own queues, and none of the faults.
The lost zone's processes are paused, so that they fall silent and close no connection. Its storage nodes return with empty directories,
and its member of etcd with its data. The slow disk stays slow, at 100 ms for each fsync, and the dead node stays dead.
"""

import argparse
import dataclasses
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import bad_day_here
import bad_day_report
import machines
from bad_day_plan import DISK_TURNS_SLOW, FAULT_INTERVALS, NODE_DIES, ZONE_IS_LOST, ZONE_RETURNS, Day
from cluster_rig import ROOT, output, sleep_until

WRITER_ADDRESS, REPLICAS_ADDRESS = "127.0.0.1:6432", "127.0.0.1:6433"
CLUSTER = ["--config", "cluster.toml"]
FLOOR_PORT = 7601
STATUS_PERIOD = 2
LOG_TAIL_BYTES = 200_000
# For each size: its default on separate machines, its default on one machine, and its meaning.
SIZES = {
    "riders": (2_000_000, 5000, "the ledger's riders"),
    "rides": (600, 200, "each rider's past payments"),
    "loaders": (4, 1, "connections for each of the history's four parts"),
    "rate": (60_000, 1000, "payments a second, in all"),
    "clients": (2500, 100, "connections that pay, in all"),
    "lookups": (100_000, 1500, "look-ups a second, in all"),
    "lookup_clients": (1500, 50, "connections that look up, in all"),
    "floor_rate": (50, 0, "requests a second of scripts/floor, all day, through each machine that may be the writer"),
    "interval": (60, 6, "the seconds of each of the 30 intervals. Faults are five intervals apart"),
}


def plan(args: argparse.Namespace) -> None:
    """Writes the cluster's file, its secrets and the timeline."""
    if not (args.s3 and args.gateways and len(args.db) >= 3 and len(args.storage) >= 9):
        sys.exit("the bad day needs --s3, --gateways, three database machines and nine storage machines")
    machines.plan(args)
    Day(**{field.name: getattr(args, field.name) for field in dataclasses.fields(Day)}).write(args.out)
    output("cc", "-O2", "-shared", "-fPIC", "-o", args.out / "bad_disk.so", ROOT / "crates/testbed/src/disk/bad_disk.c", "-ldl")


def start(args: argparse.Namespace) -> None:
    """Starts this machine's programs in the background."""
    if args.host in Day.read(args.plan).victims(DISK_TURNS_SLOW):
        os.environ["LD_PRELOAD"] = str(args.data / "bad_disk.so")
    machines.start(args)


def load(args: argparse.Namespace) -> None:
    """Loads the aged ledger."""
    day = Day.read(args.data)
    output("ledgerline", "status", "--wait", 300, *CLUSTER, cwd=args.data)
    sizes = ["--riders", day.riders, "--rides", day.rides, "--loaders", day.loaders]
    print(output("ledgerline", "bench", *CLUSTER, "--keys", "random", "--seconds", 0, *sizes, cwd=args.data), end="")


def condense(report: dict[str, Any], interval: int) -> dict[str, Any]:
    """Adds each interval's histograms up. Those of single seconds would make tens of megabytes."""
    waits: dict[str, dict[int, Counter[int]]] = {}
    for number, second in enumerate(report["timeline"]):
        for kind in bad_day_report.KINDS:
            if figures := second[kind]:
                waits.setdefault(kind, {}).setdefault(number // interval, Counter()).update(dict(figures.get("histogram", [])))
                second[kind] = {name: figures[name] for name in ("done", "p99_ms", "max_ms", "longest_stall_ms", "refused", "failed")}
    return report | {"windows": [], "waits": {kind: [list(counts.items()) for counts in each.values()] for kind, each in waits.items()}}


@dataclasses.dataclass
class Part:
    """What one machine does during the day, which begins at the Unix time `at`."""

    host: str
    data: Path
    results: Path
    at: int
    day: Day

    def note(self, what: str, **details: object) -> None:
        with (self.results / "events.jsonl").open("a") as file:
            print(json.dumps({"host": self.host, "second": round(time.time() - self.at, 3), "what": what, **details}), file=file)

    def program(self) -> str:
        return "etcd" if self.host in self.day.etcd else "node"

    def log(self) -> Path:
        return (self.results if self.host in self.day.db else self.data) / f"{self.program()}.log"

    def open_process(self) -> int:
        """Returns a descriptor that goes on meaning this process, even if it ends and its id is used again."""
        return os.pidfd_open(int((self.data / f"{self.program()}.pid").read_text()))

    def floor_hosts(self) -> list[str]:
        return self.day.db[:machines.LARGE_DATABASE_NODES] if self.day.floor_rate else []

    def start_floors(self) -> list[subprocess.Popen[bytes]]:
        """Waits until every machine has had time to begin its part."""
        day = self.day
        sleep_until(self.at - 5)
        timing = f"-start-at {self.at} -warmup {day.interval}s -time {day.seconds - day.interval}s -every {day.interval}s"
        flags = f"-shared -clients 1 -rate {day.floor_rate} {timing}"
        return [machines.spawn(["floor", "client", "-writer", f"{host}:{FLOOR_PORT}", *flags.split()], self.data, self.results / f"floor-{host}.log", {})
                for host in self.floor_hosts()]

    def suffer(self) -> None:
        """The part of a machine with a node or a member of etcd."""
        process, should_run = self.open_process(), True
        if self.host in self.floor_hosts():
            stores = ",".join(f"{host}:7600" for host in self.day.storage[:len(self.day.storage) // 6 * 6])
            machines.spawn(["floor", "writer", "-listen", f":{FLOOR_PORT}", "-stores", stores], self.data, self.data / "floor-writer.log", {})
        for fault in FAULT_INTERVALS:
            if self.host not in self.day.victims(fault):
                continue
            sleep_until(self.at + self.day.second_of(fault))
            self.note(fault)
            if fault == DISK_TURNS_SLOW:
                (self.data / "store.slow").touch()
            elif fault == ZONE_IS_LOST:
                signal.pidfd_send_signal(process, signal.SIGSTOP if self.day.zone_loss == "silent" else signal.SIGKILL)
            elif fault == NODE_DIES:
                signal.pidfd_send_signal(process, signal.SIGKILL)
                should_run = False
            elif fault == ZONE_RETURNS:
                process = self.return_empty(process)
        sleep_until(self.at + self.day.seconds)
        log = self.log().read_text(errors="replace")
        if self.log().parent != self.results:
            (self.results / self.log().name).write_text(log[-LOG_TAIL_BYTES:])
        self.note("end", crashed=should_run and bool(select.select([process], [], [], 0)[0]), panicked="panicked" in log)

    def return_empty(self, process: int) -> int:
        if self.day.zone_loss == "silent":
            signal.pidfd_send_signal(process, signal.SIGKILL)
        select.select([process], [], [])
        if self.host in self.day.storage:
            shutil.rmtree(self.data / "store")
        command = machines.etcd_command(self.host, self.day.etcd) if self.host in self.day.etcd else ["ledgerline", "node", *CLUSTER, self.host]
        # A machine that has been without power remembers nothing of its former disk.
        machines.spawn(command, self.data, self.log(), {"LEDGERLINE_MEMORY_DIR": "none"})
        return self.open_process()

    def status(self) -> dict[str, Any]:
        printed = subprocess.run(["ledgerline", "status", "--json", *CLUSTER], cwd=self.data, text=True, capture_output=True)
        if not printed.stdout:
            return {"health": "no answer", "problems": [printed.stderr[-300:]]}
        status = json.loads(printed.stdout)
        writers = [node["name"] for node in status["nodes"] if node["role"] == "writer" and node["up"]]
        kept = {name: status[name] for name in ("epoch", "health", "standbys", "archive")}
        return kept | {"writers": writers, "copies": status["groups"]["by_copies"], "problems": [str(it)[:160] for it in status["problems"][:3]]}

    def drive(self) -> None:
        """The part of a machine with a gateway. The first also watches the cluster, and measures every replica's lag with a few payments of its own."""
        day, watches = self.day, self.host == self.day.gateways[0]
        if watches and day.db[0] not in self.status().get("writers", []):
            output("ledgerline", "switchover", "--to", day.db[0], *CLUSTER, cwd=self.data)
        share = len(day.gateways)
        gateway = f"--dsn postgresql://ledgerline@{WRITER_ADDRESS}/ledgerline?sslmode=disable --replicas {REPLICAS_ADDRESS}"
        loads = {"load": f"{gateway} --rate {day.rate // share} --clients {day.clients // share} --check payments "
                         f"--lookup-rate {day.lookups // share} --lookup-clients {day.lookup_clients // share}"}
        if watches:
            loads["lag"] = f"{' '.join(CLUSTER)} --rate 50 --clients 4 --lag --check {day.check}"
        timing = f"--keys random --start-at {self.at} --warmup {day.interval} --seconds {day.seconds - day.interval} --histograms"
        login = {"PGPASSWORD": (self.data / "secrets/password").read_text().strip()}
        running = {}
        for name, flags in loads.items():
            (self.data / f"{name}.json").unlink(missing_ok=True)
            command = ["ledgerline", "bench", *f"{flags} {timing} --json {name}.json".split()]
            running[name] = machines.spawn(command, self.data, self.results / f"{name}.log", login)
        floors = self.start_floors() if watches else []
        while watches and time.time() < self.at + day.seconds:
            self.note("status", **self.status())
            time.sleep(STATUS_PERIOD)
        for name, process in running.items():
            self.note("bench", name=name, code=process.wait())
            if (report := self.data / f"{name}.json").exists():
                (self.results / f"{name}.day.json").write_text(json.dumps(condense(json.loads(report.read_text()), day.interval), separators=(",", ":")))
        for floor in floors:
            floor.wait()
        self.note("end")


def play(args: argparse.Namespace) -> None:
    """Plays this machine's part, and returns once the day is over and its payments are checked."""
    part = Part(args.host, args.data, args.results, args.at, Day.read(args.data))
    part.day.write(args.results)
    (args.results / "events.jsonl").unlink(missing_ok=True)
    part.note("begin", at=args.at)
    if args.host in part.day.gateways:
        part.drive()
    elif args.host in part.day.etcd + part.day.db + part.day.storage:
        part.suffer()


def here(args: argparse.Namespace) -> None:
    """Runs the whole day on this machine, scaled down."""
    bad_day_here.enter_own_namespaces()
    hosts = bad_day_here.name_hosts(args)
    plan(argparse.Namespace(**vars(args) | hosts | {"out": args.out / "plan"}))
    bad_day_here.rehearse(args.out, args.binary)
    bad_day_report.report(argparse.Namespace(results=args.out / "results", p99_ms=args.p99_ms))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands, options = parser.add_subparsers(required=True), {}
    for step in (here, plan, start, load, play, bad_day_report.report):
        options[step.__name__] = commands.add_parser(step.__name__, help=step.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        options[step.__name__].set_defaults(run=step)
    bad_day_here.add_options(options["here"])
    machines.add_plan_options(options["plan"])
    machines.add_start_options(options["start"])
    for column, command in enumerate((options["plan"], options["here"])):
        for name, size in SIZES.items():
            command.add_argument(f"--{name.replace('_', '-')}", type=int, default=size[column], help=size[2])
        command.add_argument("--zone-loss", choices=["silent", "killed"], default="silent", help="whether the zone's processes are paused or killed")
        command.add_argument("--check", choices=["payments", "recent", "ledger"], default="recent", help="as for `ledgerline bench`, made once")
    options["load"].add_argument("--data", type=machines.absolute, required=True)
    for directory in ("data", "results"):
        options["play"].add_argument(f"--{directory}", type=machines.absolute, required=True)
    options["play"].add_argument("--host", required=True)
    options["play"].add_argument("--at", type=int, required=True, help="the Unix time at which the load begins, the same on every machine")
    options["report"].add_argument("results", type=Path)
    for command in (options["here"], options["report"]):
        command.add_argument("--p99-ms", type=float, default=20, help="the target for an interval without a failover, unless 1.5 times the floor is more")
    args = parser.parse_args()
    # A trace of every batch would make too long a log for a whole day.
    os.environ.setdefault("LEDGERLINE_LOG", "warn,ledgerline=info")
    args.run(args)


if __name__ == "__main__":
    main()
