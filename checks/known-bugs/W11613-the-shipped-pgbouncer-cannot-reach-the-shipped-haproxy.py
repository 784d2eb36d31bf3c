"""W11613: on a machine with Debian's usual /etc/hosts, the shipped PgBouncer file never reaches the shipped HAProxy, and every client hangs.

Promised: the shipped HAProxy and PgBouncer files work as written (promises 62 and 96, docs/operate/proxies.md). Instead PgBouncer resolves
`host=localhost` to ::1 alone, and HAProxy's `bind :5432` listens only on IPv4. It runs as root in a private network and private mounts,
so both files keep their own addresses and ports. With --control /etc/hosts has no line for ::1. It needs $CHECKOUT, $PGBOUNCER and haproxy.
"""
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

from assumptions_rig import folder
from operator_rig import Fleet
from rig import Session, args, cluster_rig, verdict

cluster_rig.enter_own_namespaces()
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
deploy = Path(os.environ["CHECKOUT"]) / "deploy"

with folder() as work, Fleet(databases=3) as fleet:
    (work / "hosts").write_text("127.0.0.1\tlocalhost\n" + ("" if args.control else "::1\t\tlocalhost ip6-localhost ip6-loopback\n"))
    subprocess.run(["mount", "--bind", work / "hosts", "/etc/hosts"], check=True)

    def server(found: re.Match[str]) -> str:
        port = fleet.nodes[found[1]]["port"]
        return f"server {found[1]} 127.0.0.1:{port + 2} addr 127.0.0.1 port {port + 1}"

    # Nodes on loopback serve plain HTTP, so the checks are plain.
    addressed = re.sub(r"server (db-\d) \S+", server, (deploy / "haproxy.cfg").read_text())
    (work / "haproxy.cfg").write_text(re.sub(r".*default-server check-ssl.*\n", "", addressed))
    password = conninfo_to_dict(fleet.member("db-1")["dsn"])["password"]
    (work / "userlist.txt").write_text(f'"ledgerline" "{password}"\n')
    shutil.copyfile(fleet.dir / "secrets/ca.pem", work / "ca.pem")
    (work / "pgbouncer.ini").write_text((deploy / "pgbouncer.ini").read_text().replace("/etc/pgbouncer", str(work)))
    fleet.spawn("haproxy", ["haproxy", "-db", "-f", f"{work}/haproxy.cfg"])
    fleet.spawn("pgbouncer", [os.environ["PGBOUNCER"], "-u", "postgres", f"{work}/pgbouncer.ini"])
    time.sleep(4)

    login = f"host=127.0.0.1 user=ledgerline dbname=ledgerline password={password}"
    assert Session(f"{login} port=5432")("SELECT 1") == [(1,)], "HAProxy itself does not work"
    try:
        answer = Session(f"{login} port=6432")("SELECT 1")
    except psycopg.OperationalError as error:
        answer = str(error).strip()
    failures = [line.split(": ", 1)[1] for line in (fleet.dir / "pgbouncer.log").read_text().splitlines() if "connect failed" in line]
verdict(answer != [(1,)], f"through PgBouncer: {answer}; its failed connections: {len(failures)} {failures[:1]}")
