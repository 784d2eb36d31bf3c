"""The runbook's OldMetadata: a store that was restored from a snapshot is reported as such, and "Nothing is lost".

etcd is copied while `restore --config` is fetching. The restored cluster then takes commits. When that copy is put back, nothing says
that it is old. Every storage node instead logs "empty its folder", though those folders alone have the commits. The control copies etcd later.
"""
import os
import threading
import time

from operator_rig import Fleet, until
from rig import args, verdict

fleet = Fleet(databases=1)
archive = f"{fleet.dir}/archive"
fleet.settings["archive"] = f"file://{archive}"
with fleet:
    stores, sql = fleet.names("storage"), fleet.session()
    sql.must("CREATE TABLE t AS SELECT 1 AS id")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    assert fleet.archived(sql)
    fleet.shut_down()
    fleet.wipe("etcd", *stores)
    fleet.settings["archive"] = None
    fleet.configure()
    fleet.start("etcd")
    restore = threading.Thread(target=fleet.call, args=["restore", "--from", f"file://{archive}", "--to-lsn", lsn])
    restore.start()
    assert until(lambda: "kvs" in fleet.etcd("kv/range", key=b"/ledgerline/", range_end=b"/ledgerline0"), 20)
    os.rename(archive, f"{archive}-away")  # so that the fetch takes a while, as a real one does
    open(archive, "w").close()
    fleet.start(*stores)
    assert until(lambda: "cannot restore yet" in fleet.log("store-a1"), 30)
    fleet.stop("etcd")
    fleet.save("snapshot", "etcd")
    os.remove(archive)
    os.rename(f"{archive}-away", archive)
    fleet.start_all()
    restore.join()
    assert fleet.writable(20), fleet.problems()
    fleet.shut_down()
    if args.control:
        fleet.save("snapshot", "etcd")
    fleet.start_all()
    assert fleet.writable(20)
    fleet.session().must("INSERT INTO t VALUES (2)")
    fleet.shut_down()
    fleet.put_back("snapshot", "etcd")
    fleet.start_all()
    time.sleep(10)
    told = [name for name in stores if "empty its folder" in fleet.log(name)]
    verdict(bool(told), f"{len(told)} of 6 nodes say 'empty its folder'; status: {fleet.problems()[0]['what']}")
