"""docs/security.md, "Change the authority": "Append its `ca.pem` to everyone's, clients' too, and restart etcd's members in turn. Then install its `node.*`."

HAProxy's ca.pem gets the new authority too, but HAProxy reads that file only when it starts. Once the nodes show the new certificate, every check fails.
HAProxy closes all sessions and takes no new one, while `status` is healthy.
In the control HAProxy is restarted with etcd. So it is too if that row of $CHECKOUT/docs/security.md names HAProxy.
It runs in a network namespace of its own, and needs $CHECKOUT, etcd and haproxy.
"""
import os
import shutil
import signal
import subprocess
import time

import psycopg

from assumptions_rig import Proxied, own_network
from rig import Answer, args, verdict

own_network()
steps = next(line for line in open(f"{os.environ['CHECKOUT']}/docs/security.md") if line.startswith("| Change the authority"))
with Proxied(databases=3).use_https() as fleet:
    fleet.start_proxy()
    secrets, new = f"{fleet.dir}/secrets", f"{fleet.dir}/new"
    subprocess.run([args.binary, "certs", "--out", new], check=True, capture_output=True)
    with open(f"{secrets}/ca.pem", "a") as file:
        file.write(open(f"{new}/ca.pem").read())
    fleet.stop("etcd", how=signal.SIGTERM)
    fleet.start("etcd")
    if args.control or "haproxy" in steps.lower():
        fleet.stop("haproxy", how=signal.SIGTERM)
        fleet.start_proxy()
    time.sleep(12)
    client = fleet.through(fleet.writes)
    client.must("CREATE TABLE paid (id int)")
    for name in "node.pem", "node.key":
        shutil.copy(f"{new}/{name}", secrets)
    time.sleep(30)

    def fresh(port: int) -> Answer:
        try:
            return fleet.through(port)("SELECT FROM paid; SET application_name = x")
        except psycopg.OperationalError:
            return "refused"

    got = [client("INSERT INTO paid VALUES (1)"), fresh(fleet.writes), fresh(fleet.reads)]
    verdict(got != ["ok"] * 3, f"an open session, a new one for writes and one for reads: {got}; status: {fleet.status()['health']}; "
            f"checks that HAProxy logged as 'SSL handshake failure': {fleet.log('haproxy').count('SSL handshake failure')}")
