#!/usr/bin/env python3
"""Counts the packets and the processor time that a payment costs, by each way to reach the writer.

The cluster runs in one network namespace. The clients, and whatever stands beside them, run in a second,
and the packets are counted on the cable between the two. It needs root, and touches no other network.

    scripts/benchmark_gateway.py --ways direct,gateway,haproxy,pgbouncer
    scripts/benchmark_gateway.py --ways direct,gateway --fault switchover
    scripts/benchmark_gateway.py --ways gateway --clients 50000 --apps 5 --login-seconds 60 --bench="--threads 12" --fault kill
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from benchmark_rig import process_counters
from cluster_rig import ROOT, LocalCluster, metrics, output

CLUSTER, APPLICATION = "198.18.0.1", "198.18.0.2"
FIRST_PORT = 6432
WARMUP = 3


class Rig(LocalCluster):
    def __init__(self, args: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
        super().__init__(args.binary, directory / "cluster")
        self.args, self.directory = args, directory
        holder = stack.enter_context(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout and holder.stdout.read(1)
        self.beside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        output("ip", "link", "add", "name", "cable", "type", "veth", "peer", "name", "cable", "netns", holder.pid)
        for place, address in ([], CLUSTER), (self.beside, APPLICATION):
            # Without segmentation offload, each packet that is counted would be one on a real cable too.
            for step in "link set lo up", f"address add {address}/24 dev cable", "link set cable gso_max_segs 1 up":
                output(*place, "ip", *step.split())

        stack.callback(self.down)
        self.up(*args.up.split())
        self.run("bench", "--riders", args.riders, "--seconds", 0, "--quiet")
        self.run("down")
        file = self.dir / "cluster.toml"
        file.write_text(file.read_text().replace('sql = "127.0.0.1', f'sql = "{CLUSTER}'))
        self.up()
        output(args.binary, "certs", "--out", self.dir / "secrets", "--gateway", "app")
        self.password = (self.dir / "secrets/password").read_text().strip()
        self.log, self.runs = directory / "applications.log", 0

    def databases(self) -> list[dict[str, Any]]:
        """The writer comes first."""
        nodes = json.loads(self.run("status", "--json", "--wait", 60))["nodes"]
        return sorted((node for node in nodes if node.get("dsn")), key=lambda node: node["role"] != "writer")

    def proxy_command(self, way: str, port: int, nodes: list[str]) -> list[object]:
        file, (host, sql_port) = self.directory / f"{way}-{port}", nodes[0].split(":")
        if way == "gateway":
            flags = ["--listen", f"127.0.0.1:{port}", "--secrets", self.dir / "secrets/gateways/app", *self.args.gateway.split()]
            return [self.args.binary, "gateway", "--nodes", ",".join(nodes), *flags]
        if way == "haproxy":
            file.write_text(f"global\n maxconn 9000\n nbthread 4\nlisten writer\n mode tcp\n timeout connect 9s\n timeout client 1h\n"
                            f" timeout server 1h\n bind 127.0.0.1:{port}\n server writer {nodes[0]}\n")
            return ["haproxy", "-f", file]
        # This release cannot share a connection among clients that prepare statements.
        file.with_suffix(".users").write_text(f'"ledgerline" "{self.password}"\n')
        file.write_text(f"[databases]\n* = host={host} port={sql_port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\n"
                        f"unix_socket_dir =\nauth_type = plain\nauth_file = {file}.users\nserver_tls_sslmode = require\n"
                        "pool_mode = session\nmax_client_conn = 9000\ndefault_pool_size = 9000\nlisten_backlog = 4096\n")
        return [ROOT / "target/pgbouncer/usr/sbin/pgbouncer", "--user", "nobody", "--quiet", file]

    @contextmanager
    def started(self, *command: object) -> Iterator[subprocess.Popen[str]]:
        words = [*self.beside, *map(str, command)]
        with self.log.open("a") as log, subprocess.Popen(words, text=True, stdout=subprocess.PIPE, stderr=log) as process:
            try:
                yield process
            finally:
                process.kill()

    def measure(self, way: str) -> dict[str, object]:
        args, nodes = self.args, self.databases()
        addresses, begins = [re.findall("@(.*)/", node["dsn"])[0] for node in nodes], int(time.time()) + args.login_seconds
        ports = [FIRST_PORT + 3 * app for app in range(args.apps)]
        with ExitStack() as stack:
            proxies = [stack.enter_context(self.started(*self.proxy_command(way, port, addresses))) for port in ports if way != "direct"]
            time.sleep(0.5)
            loads = []
            for port in ports:
                self.runs += 1
                hosts = ",".join(addresses) if way == "direct" else f"127.0.0.1:{port}"
                # The cable always has TLS. A client needs none of its own to a proxy that adds it.
                tls = "require" if way in ("direct", "haproxy") else "disable"
                loads.append(stack.enter_context(self.started(
                    args.binary, "bench", "--dsn", f"postgresql://ledgerline:{self.password}@{hosts}/ledgerline?sslmode={tls}",
                    "--rate", args.rate // args.apps, "--clients", args.clients // args.apps, "--run", self.runs,
                    "--warmup", WARMUP, "--seconds", args.seconds, "--start-at", begins, "--check", "payments", "--quiet", "--json", "-",
                    *args.bench.split())))

            def sample(moment: float) -> list[float]:
                time.sleep(max(0, begins + moment - time.time()))
                cable = re.findall(r"cable:(.*)", Path("/proc/self/net/dev").read_text())[0].split()
                used = [process_counters(pids)["cpu"] * 1e6 for pids in ([nodes[0]["pid"]], [proxy.pid for proxy in proxies])]
                return [int(cable[1]), int(cable[9]), *used]

            before = sample(WARMUP)
            sample(WARMUP + args.seconds / 2)
            row: dict[str, object] = {"way": way, "writer_mb": process_counters([nodes[0]["pid"]])["resident_mb"]}
            row |= {"proxy_mb": process_counters([proxy.pid for proxy in proxies])["resident_mb"], "carried": metrics(nodes[0])["carried_sessions"]}
            if args.fault == "switchover":
                row["switchover"] = self.run("switchover").strip()
            elif args.fault == "kill":
                self.signal(signal.SIGKILL, nodes[:1])
            after = sample(WARMUP + args.seconds)
            printed = [load.communicate()[0] for load in loads]
        if not all(printed):
            sys.exit(self.log.read_text()[-2000:])
        results = [json.loads(text) for text in printed]
        if any(result["started_unix"] > begins + 0.1 for result in results):
            sys.exit("the clients had not logged in when the run was to begin; raise --login-seconds")
        if args.fault == "kill":
            self.start(nodes[0]["name"])

        parts = [result["overall"]["payments"] for result in results]
        done = sum(part["done"] for part in parts)
        row |= {"per_second": round(done / args.seconds), "failure": [result["failure"] for result in results if result["failure"]]}
        row |= {name: max(part[name] for part in parts) for name in ("p50_ms", "p99_ms", "max_ms")}
        row |= {name: sum(part[name] for part in parts) for name in ("refused", "failed", "reconnects")}
        if args.fault:
            timeline = list(zip(*(result["timeline"] for result in results), strict=False))
            for name in "p50", "p99":
                row[f"{name}_by_second"] = [round(max(second["payments"][f"{name}_ms"] or 0 for second in seconds)) for seconds in timeline]
        else:
            names = "packets_in", "packets_out", "writer_us", "proxy_us"
            row |= {name: round((end - start) / done, 2) for name, start, end in zip(names, before, after, strict=True)}
        return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/ledgerline")
    parser.add_argument("--ways", default="direct,gateway", help="any of direct, gateway, haproxy and pgbouncer, in order")
    parser.add_argument("--fault", choices=["switchover", "kill"], help="what happens to the writer half-way")
    for name, default in {"rate": 60_000, "clients": 4000, "apps": 2, "riders": 1_000_000, "seconds": 20, "login-seconds": 15}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--up", default="--storage-nodes 6 --replicas 1", help="flags for `ledgerline up`")
    parser.add_argument("--gateway", default="--threads 4", help="flags for each gateway")
    parser.add_argument("--bench", default="--delay-us 2000 --threads 4", help="flags for each `ledgerline bench`")
    parser.add_argument("--directory", help="where the cluster's data goes")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    if output("ip", "route"):
        sys.exit("this must run in a network namespace of its own")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.directory)))
        # PgBouncer does not run as root, and has to read its files.
        directory.chmod(0o711)
        rig = Rig(args, directory, stack)
        for way in args.ways.split(","):
            print(json.dumps(rig.measure(way)), flush=True)


if __name__ == "__main__":
    main()
