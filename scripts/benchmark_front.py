"""What scripts/benchmark.py can put around the writer: a gateway before it, and a bound on its cores.

The writer sees one link for each of a gateway's threads, so one gateway of eight threads is to it like two of four.
"""

import os
import re
import shutil
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from cluster_rig import Children, Failure, LocalCluster, output, until

# The gateway's three ports begin so far above the cluster's first.
PORT_OFFSET = 200
ALL_CORES = sorted(os.sched_getaffinity(0))


@contextmanager
def writer_held_to(count: int, cluster: LocalCluster) -> Iterator[None]:
    """Gives the writer of the cluster that starts meanwhile `count` cores to itself. All else, this script too, gets the others.

    A node chooses its numbers of threads as it starts, and any may become the writer. So all start on the writer's cores.
    """
    if count >= len(ALL_CORES):
        raise Failure(f"there are only {len(ALL_CORES)} cores, and the writer cannot have them all")
    os.sched_setaffinity(0, ALL_CORES[:count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, ALL_CORES[count:])
    for node in cluster.members():
        if node["pid"] and node["role"] != "writer":
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), ALL_CORES[count:])


@contextmanager
def through_gateway(threads: int, port: int, cluster: LocalCluster) -> Iterator[list[str]]:
    """Runs a gateway, and gives the options with which `ledgerline bench` pays through it. Look-ups go straight to the replicas, without TLS."""
    status, port = cluster.status(), port + PORT_OFFSET
    addresses = {re.findall("@(.*)/", node["dsn"])[0]: node["role"] for node in status["nodes"] if node.get("dsn")}
    command = [cluster.binary, "gateway", "--nodes", ",".join(addresses), "--listen", f"127.0.0.1:{port}", "--threads", threads]
    if (cluster.dir / "secrets/ca.pem").exists():
        secrets = cluster.dir / "secrets/gateways/benchmark"
        shutil.rmtree(secrets, ignore_errors=True)
        output(cluster.binary, "certs", "--out", cluster.dir / "secrets", "--gateway", secrets.name)
        command += ["--secrets", secrets]

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    children = Children()
    children.spawn("gateway", command, cluster.dir / "logs/benchmark-gateway.log")
    try:
        if not until(is_listening, 10):
            raise Failure(f"the gateway did not start; see {cluster.dir}/logs/benchmark-gateway.log")
        # A gateway stands beside its clients, which need no TLS to it. Its links have it.
        user, database = re.findall(r"(.*)@.*/(\w+)", status["dsn"])[0]
        replicas = ",".join(address for address, role in addresses.items() if role == "replica")
        yield ["--dsn", f"{user}@127.0.0.1:{port}/{database}?sslmode=disable", *["--replicas", replicas] * bool(replicas)]
    finally:
        children.stop(["gateway"])
