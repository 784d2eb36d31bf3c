"""`overrule-archive` says of the volume: "Its replication slots are lost, since their consumers may have those commits".

A site of 0.3.0 is copied, and upgraded. A consumer is sent a row. The site is put back to the copy, with the new program on every
node, and the operator overrules the archive. The slot is not lost. The consumer goes on, and keeps a row that the volume lacks.

In the control the copy is of the new release. LEDGERLINE_0_3_0 names the old program.
"""
import os
import re
import tempfile
import time

from operator_rig import Fleet
from rig import args, until, verdict

POLL = "SELECT split_part(data, ':', 4)::int FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table %'"
OLD = os.environ["LEDGERLINE_0_3_0"]
with tempfile.TemporaryDirectory() as store, Fleet(groups=2, archive=f"file://{store}/archive", binary=None if args.control else OLD) as fleet:
    everything, sql = ["etcd", *fleet.names("storage")], fleet.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY)")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    fleet.shut_down()
    fleet.save("copy", *everything)
    fleet.binary = args.binary
    fleet.start_all()
    assert fleet.writable_within(60)
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (1)")
    before = sql.must(POLL)
    time.sleep(4)

    fleet.shut_down()
    fleet.put_back("copy", *everything)
    fleet.reboot(*fleet.names())
    fleet.start_all()
    offer = until(lambda: re.search("`ledgerline (overrule-archive [^`]*)`", str(fleet.problems())), 40)
    assert offer, fleet.problems()
    time.sleep(15)
    assert "slots are lost" in fleet.tool(*offer[1].split()).stdout
    assert fleet.writable_within(60), fleet.problems()
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (2)")
    after, rows = sql(POLL), sql.must("TABLE t")
    verdict(isinstance(after, list), f"the consumer was sent {before} and then {after}; the table has {rows}")
