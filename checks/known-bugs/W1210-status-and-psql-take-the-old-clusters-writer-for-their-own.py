"""Promised (docs/backups.md): a restored volume has its own cluster id, "cannot disturb the old cluster", and may run beside it.
It is restored to new storage nodes under a new `etcd_prefix`, with the secrets that the shared etcd needs. Its file keeps the database
machine, whose node has not been restarted yet. `restore` rightly waits. But `status --config NEW` takes that old writer for its own and
says HEALTHY, and `psql --config NEW` is a session on the old volume. In the control that node is restarted on the new file."""

import shutil
import subprocess

from connectors_rig import NewFleet
from operator_rig import Fleet, until
from rig import args, verdict


class SameEtcd(NewFleet):
    def start_etcd(self) -> None:
        pass


with Fleet(databases=1, archive="file://$DIR/archive") as old, SameEtcd(databases=1, etcd_prefix="/restored/") as new:
    session = old.session()
    session.must("CREATE TABLE t AS SELECT 1 AS id")
    moment = session.must("SHOW ledgerline.lsn")[0][0]
    session.must("INSERT INTO t VALUES (2)")
    assert old.archived(session)
    # After a failover the old writer's epoch is no lower than the restored volume's.
    old.stop("db-1")
    old.start("db-1")
    assert old.healthy(60)

    shutil.copytree(f"{old.dir}/secrets", f"{new.dir}/secrets", dirs_exist_ok=True)
    new.nodes["db-1"] = old.nodes["db-1"]
    new.configure()
    new.begin_restore(f"file://{old.dir}/archive", "--to-lsn", moment)
    new.start(*new.names("storage"))
    assert until(lambda: "kvs" in new.etcd("kv/range", key=b"/restored/volume"), 60)
    if args.control:
        old.stop("db-1")
        new.start("db-1")
        assert new.restored(60), new.log("restore")
    is_healthy = new.healthy(10)
    psql = [args.binary, "psql", "--config", new.file, "--", "-Atc", "SELECT count(*) FROM t"]
    rows = subprocess.run(psql, capture_output=True, text=True, timeout=30).stdout.strip()
verdict(rows == "2" or is_healthy and rows != "1", f"with the new file, status is healthy: {is_healthy}; psql counts {rows} rows, and that moment had 1")
