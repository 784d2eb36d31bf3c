"""docs/operate/change-streams.md: a restored volume's slots are lost, "since their consumers may have commits that it lacks".
A site that is put back keeps them.

A consumer polls `pg_logical_slot_get_changes`, and is sent a row. The site is put back to a copy from before it. The consumer goes on
with no error, and keeps a row that the volume lacks. The control puts nothing back.
"""

from operator_rig import Fleet
from rig import args, verdict

POLL = "SELECT split_part(data, ':', 4)::int FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table %'"
with Fleet(databases=1, groups=2) as fleet:
    everything, sql = ["etcd", *fleet.names("storage")], fleet.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY)")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    fleet.shut_down()
    fleet.save("copy", *everything)
    fleet.start_all()
    assert fleet.writable_within(60)
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (1)")
    before = sql.must(POLL)
    assert before == [(1,)], before
    fleet.shut_down()
    if not args.control:
        fleet.put_back("copy", *everything)
    fleet.reboot(*fleet.names())
    fleet.start_all()
    assert fleet.writable_within(60), fleet.problems()
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (2)")
    after, rows = sql(POLL), sql.must("TABLE t")
    verdict(isinstance(after, list) and {*before, *after} != set(rows), f"the consumer was sent {before} and then {after}; the table has {rows}")
