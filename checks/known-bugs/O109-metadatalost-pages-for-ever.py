"""The runbook's MetadataLost: "The alert fires if" no writer has put the store back. Step 2 mends a store that bears another cluster's id.

A replica starts while the store bears that id. After step 2 the cluster is healthy, but that node's `ledgerline_metadata_lost`, which
pages, stays 1. Once it is the writer it refuses every handover. In the control the replica starts after step 2.
"""

import signal
import time

from operator_rig import Fleet, until
from rig import args, verdict

with Fleet() as fleet:
    fleet.stop("etcd", "db-2", "store-b1")
    fleet.wipe("etcd", "store-b1")
    fleet.start("store-b1", *["db-2"] * (not args.control))
    fleet.children["db-1"].send_signal(signal.SIGSTOP)  # so that the empty node wins the race for the empty store
    fleet.start("etcd")
    assert until(lambda: "kvs" in fleet.etcd("kv/range", key=b"/ledgerline/cluster"), 20)
    fleet.children["db-1"].send_signal(signal.SIGCONT)
    assert until(lambda: "bears the id of another cluster" in fleet.log("db-1"), 20)
    time.sleep(3)
    fleet.stop("etcd", "store-b1")
    fleet.wipe("etcd", "store-b1")
    fleet.start("etcd")
    assert until(lambda: "has put the emptied metadata store back" in fleet.log("db-1"), 30)
    fleet.start_all()
    assert fleet.healthy(30)
    time.sleep(16)
    alert = fleet.metrics("db-2")["metadata_lost"]
    there, back = fleet.call("switchover", "--to", "db-2"), fleet.call("switchover", "--to", "db-1")
    verdict(
        bool(alert or back.returncode),
        f"status: {fleet.status()['health']}; metadata_lost on db-2: {alert}; switchover to it: {there.returncode}; and back: {back.said}",
    )
