"""Promised (docs/operate/gateway.md): a ticket dies with its session, on every node by the time that `pg_terminate_backend` returns.

The notice of a termination is lost with the gateway's link. The database node and the metadata store then stop together, and the store
is restored from before the termination. No node is left that knows of it, so the session is taken up again, and commits.

In the control the store restarts with its present data.
"""
import shutil
import signal
import time

from gateway_rig import Cable, Gateway, folder, sql_addresses
from rig import Cluster, args, verdict

with Cluster(replicas=0, no_tls=True) as cluster, folder() as kept:
    root, stored = cluster.session(), cluster.dir / "data/meta/metadata"
    root.must("CREATE ROLE teller LOGIN PASSWORD 'teller'; CREATE TABLE payments (id int); GRANT ALL ON payments TO teller")
    cable = Cable(sql_addresses(cluster)[0])
    with Gateway([cable.address]) as gateway:
        teller = gateway.session("teller", "teller")
        time.sleep(2)
        shutil.copyfile(stored, kept / "metadata")
        cable.drops = True
        root.must("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'teller'")
        cluster.signal(signal.SIGKILL, ["meta", "db-1"])
        time.sleep(0.3)
        if not args.control:
            shutil.copyfile(kept / "metadata", stored)
        cluster.start("meta")
        cluster.start("db-1")
        cable.cut()
        assert cluster.healthy_within(60)
        answer = teller("INSERT INTO payments VALUES (1)")
    verdict(answer == "ok", f"the terminated session's next insert gave {answer}")
