"""A gateway on a machine of its own: a network namespace, joined to the cluster's by a virtual cable. It needs root, ip and nft."""
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Self

from rig import Cluster, Option, Session, args, until

CLUSTER_SIDE, GATEWAY_SIDE = "10.131.0.1", "10.131.0.2"


def enter_own_network() -> None:
    """Starts the script again in namespaces of its own, so that no fault reaches the machine's network."""
    here = os.readlink("/proc/self/ns/net")
    if os.environ.get("CHECK_OUTER_NETWORK", here) == here:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"CHECK_OUTER_NETWORK": here})
    shell("ip link set lo up")


def shell(script: str, *inside: str) -> str:
    return subprocess.run([*inside, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def sql_ports(cluster: Cluster) -> list[int]:
    return [int(node["dsn"].split("@")[-1].split("/")[0].split(":")[-1]) for node in cluster.members() if node.get("dsn")]


class NameServers:
    """The script's two name servers, which give every name the address 127.0.0.1. Call `enter_own_network` first."""

    def __init__(self, directory: Path) -> None:
        self.is_first_silent = False
        for address in ("127.0.0.2", "127.0.0.3"):
            server = socket.socket(type=socket.SOCK_DGRAM)
            server.bind((address, 53))
            threading.Thread(target=self.serve, args=[server, address == "127.0.0.2"], daemon=True).start()
        assert os.environ["CHECK_OUTER_NETWORK"] != os.readlink("/proc/self/ns/net")
        (directory / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
        shell(f"mount --bind {directory}/resolv.conf /etc/resolv.conf")

    def serve(self, server: socket.socket, is_first: bool) -> None:
        while True:
            query, asker = server.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            record = bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001") if question[-4:-2] == b"\0\1" else b""
            if not (is_first and self.is_first_silent):
                server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, bool(record), 0, 0, 0, 0]) + question + record, asker)


class Machine:
    """Runs `ledgerline gateway`, which dials the nodes as `host`. Its clients come over the cable too, with TLS."""

    def __init__(self, cluster: Cluster, *options: object, host: str = CLUSTER_SIDE) -> None:
        self.ports, self.port, self.log = sql_ports(cluster), args.port + 90, cluster.dir / "logs/own-gateway.log"
        self.nodes = "{ " + ", ".join(map(str, self.ports)) + " }"
        self.secrets: Path = cluster.dir / "secrets/gateways/app-1"
        self.issue = [args.binary, "certs", "--out", str(cluster.dir / "secrets"), "--gateway", "app-1", "--hosts", GATEWAY_SIDE]
        nodes = ",".join(f"{host}:{port}" for port in self.ports)
        self.command = [args.binary, "gateway", "--nodes", nodes, "--listen", f"{GATEWAY_SIDE}:{self.port}", "--secrets", str(self.secrets), *map(str, options)]

    def __enter__(self) -> Self:
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        assert until(lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        self.inside = ["nsenter", "--net", "--target", str(self.holder.pid)]
        # The nodes listen on loopback, so what comes over the cable is passed on to that.
        shell(f"""ip link add near type veth peer name far netns {self.holder.pid}
            ip address add {CLUSTER_SIDE}/24 dev near; ip link set near up; echo 1 > /proc/sys/net/ipv4/conf/near/route_localnet
            nft 'add table ip pass; add chain ip pass in {{ type nat hook prerouting priority -100; }}'
            nft 'add rule ip pass in iifname near tcp dport {self.nodes} dnat to 127.0.0.1'""")
        shell(f"ip link set lo up; ip address add {GATEWAY_SIDE}/24 dev far; ip link set far up", *self.inside)
        for inside in ([], self.inside):
            shell("nft 'add table ip fault; add chain ip fault in { type filter hook prerouting priority -300; }'", *inside)
        subprocess.run(self.issue, check=True, stdout=subprocess.DEVNULL)
        self.process = subprocess.Popen([*self.inside, *self.command], stdout=subprocess.DEVNULL, stderr=self.log.open("a"))
        assert until(self.is_listening, 10), self.log.read_text()
        time.sleep(1)
        return self

    def __exit__(self, *_: object) -> None:
        for process in (self.process, self.holder):
            process.kill()
            process.wait()

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((GATEWAY_SIDE, self.port)) == 0

    def session(self, user: str = "app", password: str = "secret", reads: bool = False, **login: Option) -> Session:
        return Session(f"postgresql://{GATEWAY_SIDE}:{self.port + reads}/ledgerline?sslmode=require", user=user, password=password, **login)

    def drop(self, to_cluster: str = "", to_gateway: str = "") -> None:
        """Loses the packets that match, as they arrive, so their sender learns nothing."""
        for match, device, inside in ((to_cluster, "near", []), (to_gateway, "far", self.inside)):
            if match:
                shell(f"nft 'add rule ip fault in iifname {device} {match} drop'", *inside)

    def cut_from_nodes(self) -> None:
        self.drop(f"tcp dport {self.nodes}", f"tcp sport {self.nodes}")

    def heal(self) -> None:
        for inside in (self.inside, []):
            shell("nft flush chain ip fault in", *inside)
