"""The brief: never lose data that cannot be replaced. The runbook's cure for metadata that is newer than the folders is "Rebuild it from them".

The data folders are copied while the cluster is stopped. It runs on without zone c, and two nodes are drained. All folders are put back to
the copy, and etcd is kept. The two drained nodes give their disks up and format new ones, though the volume is closed, and the rebuild is
then refused. The control puts etcd back too.
"""

import glob
import os
import time

from operator_rig import Fleet, until
from rig import args, verdict

AWAY = ["store-c1", "store-c2", "store-c3"]
with Fleet(databases=1, stores=9) as fleet:
    stores = fleet.names("storage")
    fleet.session().must("CREATE TABLE t AS SELECT g AS id, repeat(md5(g::text), 8) AS pad FROM generate_series(1, 50000) g")
    time.sleep(7)
    fleet.shut_down()
    fleet.save("copy", "etcd", *stores)
    fleet.start("etcd", *[name for name in stores if name not in AWAY], "db-1")
    assert fleet.writable(20)
    fleet.session().must("INSERT INTO t SELECT -g, 'later' FROM generate_series(1, 1000) g")
    for name in "store-a1", "store-b1":
        assert fleet.call("drain", name).returncode == 0
    time.sleep(3)
    fleet.shut_down()
    fleet.put_back("copy", *stores, *["etcd"] * args.control)
    fleet.reboot(*stores)
    journals = {name: glob.glob(f"{fleet.data(name)}/*journal*") for name in stores}

    def erased() -> list[str]:
        return [name for name in stores if not all(map(os.path.exists, journals[name]))]

    fleet.start_all()
    until(erased, 15)
    time.sleep(3)
    given_up = [name for name in stores if "starting as a new, empty node" in fleet.log(name)]
    gone, problems = erased(), fleet.problems()
    fleet.shut_down()
    fleet.wipe("etcd")
    fleet.start("etcd")
    rebuilt = fleet.rebuild()
    verdict(
        bool(gone or given_up and rebuilt.returncode),
        f"gave their disks up: {given_up}; deleted the files: {gone}; {problems[:1]}; the runbook's rebuild-metadata then says: {rebuilt.said}",
    )
