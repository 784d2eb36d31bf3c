#!/usr/bin/env python3
"""Runs a benchmark cluster on separate machines, with a meter on each. How commands reach the machines is up to you.

    scripts/machines.py plan --out bin/plan --binary bin/ledgerline --etcd e1,e2,e3 --db d1,d2,d3 --storage s1,…,s18 --s3 b1 --set cache_mb=75
    scripts/machines.py start --plan bin/plan --host s1 --data /var/tmp/ledgerline --results /var/tmp/results     (on every machine)
    ledgerline bench --config /var/tmp/ledgerline/cluster.toml --json /var/tmp/results/RUN.bench.json …             (on those that pay)
    scripts/machines_report.py FOLDER                                                    (which has a copy of each machine's results)

Hosts take the zones a, b and c in turn, and each node is named for its host. `ledgerline`, `etcd`, `versitygw` and `floor`
(scripts/floor) must be on the PATH. Storage machines also run the floor's store on port 7600, which is idle until it is used.
The secrets and the bucket's credentials are for a trial, and for no real data.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import cluster_rig

ZONES = "abc"
S3_PORT = 7070
S3_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "benchmark", "AWS_SECRET_ACCESS_KEY": "not-a-secret", "AWS_REGION": "us-east-1"}
# The first database nodes are one for each zone. The others are replicas on small machines.
LARGE_DATABASE_NODES = 3


def plan(args: argparse.Namespace) -> None:
    """Writes the cluster's file and its secrets."""
    args.out.mkdir(parents=True)
    subprocess.run([args.binary, "certs", "--out", args.out / "secrets", "--hosts", ",".join(args.etcd + args.db)], check=True)
    for host in args.gateways:
        subprocess.run([args.binary, "certs", "--out", args.out / "secrets", "--gateway", host], check=True)
    lines = ['secrets = "secrets"', f"etcd = {json.dumps([f'https://{host}:2379' for host in args.etcd])}", *args.set]
    if args.s3:
        lines.append(f'archive = "s3://backups/ledger?endpoint=http://{args.s3}:{S3_PORT}"')
    for role, hosts in (("db", args.db), ("storage", args.storage)):
        for number, host in enumerate(hosts):
            own: cluster_rig.Json = {"data": "store"} if role == "storage" else {"last_resort": number >= LARGE_DATABASE_NODES or None}
            lines.append(cluster_rig.node_table(name=host, role=role, zone=ZONES[number % 3], listen="0.0.0.0:7400", advertise=f"{host}:7400", **own))
    (args.out / "cluster.toml").write_text("\n".join(lines) + "\n")
    (args.out / "hosts.json").write_text(json.dumps({"etcd": args.etcd, "s3": args.s3, "gateways": args.gateways, "gateway_flags": args.gateway_flags}))


def etcd_command(host: str, members: list[str]) -> list[str]:
    peers = {member: f"https://{member}:2380" for member in members}
    command = cluster_rig.etcd_command(host, "etcd", f"https://{host}:2379", peers, "secrets", listen="0.0.0.0")
    return [*command, "--snapshot-count=1000", "--auto-compaction-mode=revision", "--auto-compaction-retention=100"]


def spawn(command: list[str], directory: Path, log: Path, variables: dict[str, str]) -> subprocess.Popen[bytes]:
    """Starts a program in the background, and leaves its process id in a file that is named for its log."""
    environment = {"LEDGERLINE_LOG": "warn,ledgerline=info,acknowledgments=debug"} | os.environ | S3_CREDENTIALS | variables
    with log.open("a") as output:
        process = subprocess.Popen(command, cwd=directory, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    (directory / f"{log.stem}.pid").write_text(str(process.pid))
    return process


def start(args: argparse.Namespace) -> None:
    """Starts in the background whatever the plan gives this host. With --node-only, that is just its node, as after a fault."""
    shutil.copytree(args.plan, args.data, dirs_exist_ok=True)
    args.results.mkdir(parents=True, exist_ok=True)
    hosts = json.loads((args.data / "hosts.json").read_text())
    nodes = tomllib.loads((args.data / "cluster.toml").read_text())["node"]
    role = next((node["role"] for node in nodes if node["name"] == args.host), "client")

    def run(command: list[str], log: Path) -> None:
        spawn(command, args.data, log, {})

    if role != "client":
        run(["ledgerline", "node", "--config", "cluster.toml", args.host], (args.results if role == "db" else args.data) / "node.log")
    if args.node_only:
        return
    if role == "storage" and args.floor:
        run(["floor", "store", "-listen", ":7600", "-file", "floor-journal"], args.data / "floor.log")
    if args.host in hosts["gateways"]:
        databases = ",".join(f"{node['name']}:5432" for node in nodes if node["role"] == "db")
        flags = ["--secrets", f"secrets/gateways/{args.host}", "--nodes", databases, *hosts["gateway_flags"].split()]
        run(["ledgerline", "gateway", *flags], args.results / "gateway.log")
    if args.host in hosts["etcd"]:
        role = "etcd"
        run(etcd_command(args.host, hosts["etcd"]), args.data / "etcd.log")
    if args.host == hosts["s3"]:
        role = "s3"
        for directory in ("s3/backups", "sidecar"):
            (args.data / directory).mkdir(parents=True, exist_ok=True)
        access = ["--access", S3_CREDENTIALS["AWS_ACCESS_KEY_ID"], "--secret", S3_CREDENTIALS["AWS_SECRET_ACCESS_KEY"]]
        serving = ["--port", f":{S3_PORT}", "--quiet", "--keep-alive", "posix", "--sidecar", str(args.data / "sidecar"), str(args.data / "s3")]
        run(["versitygw", *access, *serving], args.data / "s3.log")
    meter = Path(__file__).resolve().with_name("machines_meter.py")
    run([sys.executable, str(meter), args.host, role, str(args.results / "meter.jsonl")], args.data / "meter.log")


def host_list(text: str) -> list[str]:
    return text.split(",")


def absolute(text: str) -> Path:
    return Path(text).resolve()


def add_plan_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--out", type=absolute, required=True)
    parser.add_argument("--binary", default="ledgerline")
    for role in ("etcd", "db", "storage"):
        parser.add_argument(f"--{role}", type=host_list, required=True)
    parser.add_argument("--s3", help="the host of the archive's bucket")
    parser.add_argument("--gateways", type=host_list, default=[], help="the clients' hosts that run a gateway, on ports 6432 and 6433")
    parser.add_argument("--gateway-flags", default="", help="further flags for each gateway")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a line for the cluster's file")


def add_start_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host", required=True)
    parser.add_argument("--node-only", action="store_true")
    parser.add_argument("--no-floor", dest="floor", action="store_false", help="leave the floor's store out")
    for directory in ("plan", "data", "results"):
        parser.add_argument(f"--{directory}", type=absolute, required=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    for step, add_options in (plan, add_plan_options), (start, add_start_options):
        command = commands.add_parser(step.__name__, help=step.__doc__)
        command.set_defaults(run=step)
        add_options(command)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
