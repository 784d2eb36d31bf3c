"""Stands in for the bad day's machines with a network namespace for each, and gives them the commands that separate machines would get."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from bad_day_plan import Day
from cluster_rig import ROOT, output
from machines import absolute

# Nodes would otherwise each size themselves for the whole machine.
SMALL_MACHINES = {"cache_mb": "4", "threads": "2", "storage_cache_mb": "64", "journal_mb": "32", "group_mb": "16"}
LOGIN_SECONDS = 15


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=absolute, default=ROOT / "target/release/ledgerline")
    parser.add_argument("--out", type=absolute, required=True, help="a new directory. The results stay there, and the machines' data is deleted")
    for name, default in {"db": 4, "storage": 12, "gateway": 2}.items():
        parser.add_argument(f"--{name}-machines", type=int, default=default, help="how many")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help=f"a line for the cluster's file, over {SMALL_MACHINES}")


def enter_own_namespaces() -> None:
    """Runs this command again, with a network, mounts and processes of its own. So it reaches nothing else, and nothing outlives it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    # The first process of a namespace ignores a signal that it has no handler for.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if output("ip", "route"):
        sys.exit("this must run in a network namespace of its own")


def name_hosts(args: argparse.Namespace) -> dict[str, object]:
    """Returns the options that `plan` would be given for separate machines."""
    counts = {"etcd": 3, "db": args.db_machines, "storage": args.storage_machines, "gateways": args.gateway_machines}
    hosts = {role: [f"{role.removesuffix('s')}-{number + 1}" for number in range(count)] for role, count in counts.items()}
    # A shorter day has shorter graces, so that repair starts as far before the next fault as it does at full size.
    graces = {"repair_grace_s": str(max(1, args.interval // 2)), "slow_grace_s": str(2 * args.interval)}
    settings = SMALL_MACHINES | graces | dict(line.split("=", 1) for line in args.set)
    return {**hosts, "s3": "bucket", "gateway_flags": "--threads 2", "set": [f"{key} = {value}" for key, value in settings.items()]}


def wire(hosts: list[str], directory: Path) -> None:
    """Joins the hosts by a bridge. Their names and namespaces are known only within this script's own mounts."""
    addresses = {host: f"198.18.{number // 250}.{number % 250 + 1}" for number, host in enumerate(hosts)}
    (directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{address} {host}\n" for host, address in addresses.items()))
    output("mount", "--bind", directory / "hosts", "/etc/hosts")
    output("mount", "-t", "tmpfs", "tmpfs", "/run")
    output("ip", "link", "add", "name", "switch", "up", "type", "bridge")
    for number, (host, address) in enumerate(addresses.items()):
        output("ip", "netns", "add", host)
        output("ip", "link", "add", "name", f"port{number}", "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", host)
        output("ip", "-netns", host, "-batch", "-", input=f"link set lo up\naddress add {address}/16 dev eth0\nlink set eth0 up\n")


def rehearse(directory: Path, binary: Path) -> None:
    plan, programs = directory / "plan", directory / "bin"
    day = Day.read(plan)
    hosts = [*day.etcd, json.loads((plan / "hosts.json").read_text())["s3"], *day.storage, *day.db, *day.gateways]
    wire(hosts, directory)
    programs.mkdir()
    (programs / "ledgerline").symlink_to(binary)
    path = f"{programs}:{ROOT / 'target/s3'}:{os.environ['PATH']}"

    def on(machines: list[str], step: str, *flags: object) -> None:
        running = []
        for host in machines:
            own = ["--host", host, "--results", directory / "results" / host] if step != "load" else []
            command = ["nsenter", f"--net=/run/netns/{host}", sys.executable, sys.argv[0], step, "--data", directory / "data" / host, *own, *flags]
            machine = {"PATH": path, "LEDGERLINE_MACHINE_ID": host, "LEDGERLINE_MEMORY_DIR": f"/run/marks-{host}", "NO_PROXY": "*", "no_proxy": "*"}
            running.append(subprocess.Popen([str(word) for word in command], env=os.environ | machine, stdout=sys.stderr))
        if failed := [host for host, process in zip(machines, running, strict=True) if process.wait()]:
            sys.exit(f"`{step}` failed on {', '.join(failed)}; the data is kept in {directory}")

    on(hosts, "start", "--plan", plan, "--no-floor")
    on(day.gateways[:1], "load")
    print(f"The day begins in {LOGIN_SECONDS} s, and takes {day.seconds} s.", file=sys.stderr)
    on(hosts, "play", "--at", int(time.time()) + LOGIN_SECONDS)
    for file in directory.glob("data/*/*.pid"):
        subprocess.run(["kill", "-KILL", file.read_text()], stderr=subprocess.DEVNULL)
    time.sleep(1)
    shutil.rmtree(directory / "data")
