"""docs/replication.md: a restored volume's slots are lost, "since their consumers may have commits that it lacks". A site that is put back keeps them.

PostgreSQL subscribes, and is sent a row. The site is put back to a copy from before it, and goes on committing while the subscriber is
away. The subscriber then resumes with no error, keeps the undone row, and is never sent some of the new ones. The control puts nothing back.
"""

from operator_rig import Fleet, until
from rig import Postgres, Session, args, verdict

with Fleet(databases=1, groups=4) as fleet, Postgres(wal_retrieve_retry_interval="200ms") as postgres:
    everything, pg, sql = ["etcd", *fleet.names("storage")], postgres.session(), fleet.session()

    def ids(session: Session) -> set[int]:
        return {row[0] for row in session.must("SELECT id FROM t")}

    for side in sql, pg:
        side.must("CREATE TABLE t (id int PRIMARY KEY)")
    sql.must("INSERT INTO t VALUES (0); CREATE PUBLICATION p FOR TABLE t")
    pg.must(f"CREATE SUBSCRIPTION s CONNECTION '{fleet.status()['dsn']}' PUBLICATION p")
    assert until(lambda: pg.must("SELECT srsubstate::text FROM pg_subscription_rel") == [("r",)], 20)
    fleet.shut_down()
    fleet.save("copy", *everything)
    fleet.start_all()
    assert fleet.writable(30)
    sql = fleet.session()
    for i in range(1, 11):
        sql.must(f"INSERT INTO t VALUES ({i})")
    assert until(lambda: len(ids(pg)) == 11, 20)
    pg.must("ALTER SUBSCRIPTION s DISABLE")
    fleet.shut_down()
    if not args.control:
        fleet.put_back("copy", *everything)
        fleet.reboot(*fleet.names())
    fleet.start_all()
    assert fleet.writable(30), fleet.problems()
    sql = fleet.session()
    for i in range(101, 151):
        sql.must(f"INSERT INTO t VALUES ({i})")
    pg.must("ALTER SUBSCRIPTION s ENABLE")
    went_on = until(lambda: 150 in ids(pg), 15)
    ours, theirs = ids(sql), ids(pg)
    verdict(
        went_on and ours != theirs,
        f"the stream went on: {went_on}; only the subscriber has {len(theirs - ours)} rows, and it was never sent {len(ours - theirs)}; "
        f"slot: {sql('SELECT wal_status, active FROM pg_replication_slots')}",
    )
