"""Promised (docs/backups.md): on a live cluster's file `restore` says "this cluster already has a volume", and to empty nothing. This is what the
fix of W1600 left.

Happens: the terminal is lost while `restore --config` waits for a database node. That is started, and the cluster is healthy and takes commits.
A restore to another moment then says "run that again, or start afresh", and one to the same moment reports success, though the later commits are
still there. In the control the first command ends.
"""

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, until, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url) as fleet:
    stores, sql = fleet.names("storage"), fleet.session()
    sql.must("CREATE TABLE t AS SELECT 1 AS id")
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.wipe("etcd", *stores)
    fleet.settings["archive"] = None
    fleet.configure()
    fleet.start("etcd")
    fleet.spawn("restore", [args.binary, "restore", "--from", scratch.url, "--config", fleet.file])
    assert until(lambda: "Start the storage" in fleet.log("restore"), 30)
    fleet.start(*stores)
    assert until(lambda: "kvs" in fleet.etcd("kv/range", key=b"/ledgerline/volume"), 30)
    if not args.control:
        fleet.stop("restore")
    fleet.start("db-1")
    assert fleet.healthy(30) and until(lambda: not fleet.running("restore"), 30)
    fleet.session().must("INSERT INTO t VALUES (2)")
    other, same = fleet.call("restore", "--from", scratch.url, "--to-lsn=1/1"), fleet.call("restore", "--from", scratch.url)
    rows = fleet.session().must("TABLE t")
verdict("already has a volume" not in other.said, f"the same restore exits with {same.returncode}, with rows {rows}; another says: …{other.said[-100:]}")
