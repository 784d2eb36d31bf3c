"""operator_rig's fleet with three etcd members, over mutual TLS as in deploy/etcd.env, and the shipped HAProxy file on loopback."""

import base64
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import urllib.request
from typing import Self

from operator_rig import Fleet, until
from rig import Json, Option, Session, args

MEMBERS = ["etcd-a", "etcd-b", "etcd-c"]


def own_network() -> None:
    """Runs the script again in a network namespace of its own, so that its firewall rules touch nothing else."""
    if not os.environ.get("CASE_OWN_NETWORK"):
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvpe("unshare", ["unshare", flags, sys.executable, *sys.argv], os.environ | {"CASE_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Zones(Fleet):
    def __init__(self, tls: bool = True, **settings: Option) -> None:
        self.tls = tls
        self.client_ports = {name: args.port + 90 + 2 * i for i, name in enumerate(MEMBERS)}
        self.urls = {name: f"{'https' if tls else 'http'}://127.0.0.1:{port}" for name, port in self.client_ports.items()}
        super().__init__(etcd=list(self.urls.values()), **settings)
        subprocess.run([self.binary, "certs", "--out", f"{self.dir}/secrets", "--hosts", "127.0.0.1"], check=True, capture_output=True)

    def start_member(self, name: str, *flags: str) -> None:
        peers = {name: f"http://127.0.0.1:{port + 1}" for name, port in self.client_ports.items()}
        keys = f"{self.dir}/secrets"
        tls = ["--client-cert-auth", f"--trusted-ca-file={keys}/ca.pem", f"--cert-file={keys}/node.pem", f"--key-file={keys}/node.key"] * self.tls
        self.spawn(
            name,
            [
                "etcd",
                f"--name={name}",
                f"--data-dir={self.data(name)}",
                f"--listen-client-urls={self.urls[name]}",
                f"--advertise-client-urls={self.urls[name]}",
                f"--listen-peer-urls={peers[name]}",
                f"--initial-advertise-peer-urls={peers[name]}",
                "--initial-cluster=" + ",".join(f"{name}={url}" for name, url in peers.items()),
                *tls,
                *self.etcd_flags,
                *flags,
            ],
        )

    def start_etcd(self) -> None:
        for name in MEMBERS:
            if not self.running(name):
                self.start_member(name)
        assert until(lambda: all("header" in self.ask(name, "kv/range", key=b"x") for name in MEMBERS), 30), "etcd did not start"

    def ask(self, name: str, path: str, **body: Option) -> Json:
        """A call to a member's JSON gateway."""
        keys = f"{self.dir}/secrets"
        context = ssl.create_default_context(cafile=f"{keys}/ca.pem")
        context.load_cert_chain(f"{keys}/node.pem", f"{keys}/node.key")
        web = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        body = {key: base64.b64encode(value).decode() if isinstance(value, bytes) else value for key, value in body.items()}
        try:
            return json.load(web.open(f"{self.urls[name]}/v3/{path}", json.dumps(body).encode(), timeout=3))
        except OSError as error:
            return {"error": str(error)}

    def power_off(self, *members: str) -> None:
        """As a machine that loses power: its connections end, and nobody is told. Only after own_network()."""
        assert os.environ.get("CASE_OWN_NETWORK")
        ports = ", ".join(str(self.client_ports[name]) for name in members)
        rules = f"table inet off {{\n chain out {{\n type filter hook input priority 0;\n tcp sport {{ {ports} }} drop\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.stop(*members)
        until(lambda: False, 1)
        subprocess.run(["nft", "delete", "table", "inet", "off"], check=True)


class Proxied(Fleet):
    """deploy/haproxy.cfg from $CHECKOUT, with this fleet's addresses. Nodes on loopback serve plain HTTP, so checks are plain without use_https()."""

    checked_at = "127.0.0.1"

    def use_https(self) -> Self:
        """Gives the namespace's own interface a second address, for the nodes' HTTP ports. Only after own_network()."""
        assert os.environ.get("CASE_OWN_NETWORK")
        self.checked_at = "10.66.0.1"
        subprocess.run(["ip", "address", "add", f"{self.checked_at}/32", "dev", "lo"], check=True)
        for name in self.names("db"):
            self.nodes[name]["lines"] = [f'http = "{self.checked_at}:{self.nodes[name]["port"] + 1}"']
        return self

    def start_proxy(self) -> None:
        text = open(f"{os.environ['CHECKOUT']}/deploy/haproxy.cfg").read()
        self.writes, self.reads = args.port + 96, args.port + 97

        def port(found: re.Match[str]) -> int:
            return self.nodes[found[1]]["port"]

        text = re.sub(r"server (db-\d) \S+", lambda found: f"server {found[1]} 127.0.0.1:{port(found) + 2} addr {self.checked_at} port {port(found) + 1}", text)
        text = text.replace("bind :5432", f"bind 127.0.0.1:{self.writes}").replace("bind :5433", f"bind 127.0.0.1:{self.reads}")
        if self.checked_at == "127.0.0.1":
            text = re.sub(r".*default-server check-ssl.*\n", "", text)
        text = text.replace("/etc/haproxy/ca.pem", f"{self.dir}/secrets/ca.pem")
        assert set(re.findall(r"\d+\.\d+\.\d+\.\d+", text)) == {"127.0.0.1", self.checked_at} and "bind :" not in text
        with open(f"{self.dir}/haproxy.cfg", "w") as file:
            file.write(text)
        self.dsn = self.node("db-1")["dsn"]
        # Master and worker, as Debian's unit runs it. Its `reload` is SIGUSR2.
        self.spawn("haproxy", ["haproxy", "-W", "-db", "-f", f"{self.dir}/haproxy.cfg"])
        until(lambda: False, 4)

    def through(self, port: int, **login: Option) -> Session:
        return Session(self.dsn, host="127.0.0.1", port=port, target_session_attrs="any", **login)

    def __exit__(self, *_: object) -> None:
        self.stop("haproxy", how=signal.SIGTERM)
        super().__exit__()
