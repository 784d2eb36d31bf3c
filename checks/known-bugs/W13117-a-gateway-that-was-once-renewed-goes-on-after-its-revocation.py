"""Promised (115, gateway.md): "Revoke `secrets/gateways/NAME/gateway.pem`, and the nodes end its links."

The gateway's certificate has been renewed as that page says, so it also has links with the earlier one. The revocation succeeds, says nothing of
that certificate, and leaves those links open. The revoked gateway's older sessions go on committing.

The control has no renewal.
"""
import subprocess
import time

from gateway_rig import Gateway, sql_addresses
from rig import Cluster, args, verdict

with Cluster() as cluster:
    root, own = cluster.session(), cluster.dir / "secrets/gateways/app-1"
    root.must("CREATE ROLE app LOGIN PASSWORD 'secret'; CREATE TABLE payments (id int); GRANT ALL ON payments TO app")
    certs = [args.binary, "certs", "--out", cluster.dir / "secrets"]
    subprocess.run([*certs, "--gateway", "app-1"], check=True, stdout=subprocess.DEVNULL)
    with Gateway(sql_addresses(cluster), "--secrets", own) as gateway:
        pool = [gateway.session("app", "secret") for _ in range(4)]
        if not args.control:
            subprocess.run([*certs, "--gateway", "app-1"], check=True, stdout=subprocess.DEVNULL)
        time.sleep(4)
        subprocess.run([*certs, "--revoke", own / "gateway.pem"], check=True, stdout=subprocess.DEVNULL)
        time.sleep(10)
        assert cluster.logged("revoked certificates")
        for session in pool:
            session.link.pgconn.send_query(b"INSERT INTO payments VALUES (1)")
        time.sleep(3)
        written = root.must("SELECT count(*) FROM payments")[0][0]
    verdict(written, f"10 s after the revocation, {written} of {len(pool)} sessions of that gateway committed")
