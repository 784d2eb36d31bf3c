"""Promised: stock drivers work, and answers are PostgreSQL 15's (README, docs/sql.md).

A result's description names the table and column of each field. For a view, PostgreSQL names the view, and Ledgerline the
table under it. Drivers look up attnotnull by those, and so call a column NOT NULL that the view's outer join makes null.
The control reads a table with the view's rows.
"""
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> object:
    session = server.session()
    session.must(f"""CREATE TABLE charge (id int PRIMARY KEY); CREATE TABLE refund (id int PRIMARY KEY, cents int NOT NULL);
                     INSERT INTO charge VALUES (1);
                     CREATE {'TABLE' if args.control else 'VIEW'} statement AS SELECT cents AS refunded FROM charge LEFT JOIN refund USING (id)""")
    result = session.link.execute("SELECT refunded FROM statement").pgresult
    assert result and result.get_value(0, 0) is None
    return session.must("SELECT attrelid::regclass::text, attname::text, attnotnull FROM pg_attribute WHERE attrelid = %s AND attnum = %s",
                        [result.ftable(0), result.ftablecol(0)])


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"the table, column and NOT NULL of a field that is null: PostgreSQL {expected}, Ledgerline {got}")
