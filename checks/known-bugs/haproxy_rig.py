"""operator_rig's fleet behind the shipped HAProxy file, on loopback."""

import os
import re
import signal
import time

from operator_rig import Fleet
from rig import Option, Session, ports


class Proxied(Fleet):
    """deploy/haproxy.cfg from $CHECKOUT, with this fleet's addresses. Nodes on loopback serve plain HTTP, so the checks are plain."""

    def start_proxy(self) -> None:
        text = open(f"{os.environ['CHECKOUT']}/deploy/haproxy.cfg").read()
        self.writes, self.reads = ports.proxy_writes, ports.proxy_reads

        def port(found: re.Match[str]) -> int:
            return self.nodes[found[1]]["port"]

        text = re.sub(r"server (db-\d) \S+", lambda found: f"server {found[1]} 127.0.0.1:{port(found) + 2} addr 127.0.0.1 port {port(found) + 1}", text)
        text = text.replace("bind :5432", f"bind 127.0.0.1:{self.writes}").replace("bind :5433", f"bind 127.0.0.1:{self.reads}")
        text = re.sub(r".*default-server check-ssl.*\n", "", text)
        text = text.replace("/etc/haproxy/ca.pem", f"{self.dir}/secrets/ca.pem")
        assert set(re.findall(r"\d+\.\d+\.\d+\.\d+", text)) == {"127.0.0.1"} and "bind :" not in text
        with open(f"{self.dir}/haproxy.cfg", "w") as file:
            file.write(text)
        self.dsn = self.member("db-1")["dsn"]
        # Master and worker, as Debian's unit runs it. Its `reload` is SIGUSR2.
        self.spawn("haproxy", ["haproxy", "-W", "-db", "-f", f"{self.dir}/haproxy.cfg"])
        time.sleep(4)

    def through(self, port: int, **login: Option) -> Session:
        return Session(self.dsn, host="127.0.0.1", port=port, target_session_attrs="any", **login)

    def __exit__(self, *_: object) -> None:
        self.stop("haproxy", how=signal.SIGTERM)
        super().__exit__()
