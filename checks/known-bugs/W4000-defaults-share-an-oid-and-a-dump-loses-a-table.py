"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

Two tables whose OIDs differ by a multiple of 2^20 give their defaults the same OIDs. `pg_dump` then credits the dependencies
of both to one, and writes the other's default before its sequence. That table and its rows are not restored.
Enums' labels use the OIDs up here, as temporary tables would in time.
Control: the OIDs differ by one more.
"""
from partitions_rig import dump_and_restore
from rig import Cluster, Postgres, Session, args, verdict


def use_oids(sql: Session, count: int) -> int:
    """Returns the next free OID. An enum takes two, and one for each label."""
    labels = ",".join(f"'{it}'" for it in range(count - 2))
    sql.must(f"CREATE TYPE filler AS ENUM ({labels})")
    last = sql.must("SELECT max(oid::bigint) FROM pg_enum")[0][0]
    sql.must("DROP TYPE filler")
    return last + 1


def create(sql: Session, table: str) -> int:
    sql.must(f"CREATE TABLE {table} (id serial PRIMARY KEY, cents int); INSERT INTO {table} (cents) VALUES (5)")
    return sql.must(f"SELECT '{table}'::regclass::oid::bigint")[0][0]


with Cluster() as cluster:
    sql = cluster.session()
    wanted = create(sql, "payments") + 2**20 + args.control
    free = use_oids(sql, 3)
    while free < wanted:
        free = use_oids(sql, 2000 if wanted - free > 3000 else wanted - free)
    assert create(sql, "refunds") == wanted, "the second table has another OID"
    restored, errors = dump_and_restore(cluster.dsn, Postgres().bin)
    rows = [restored(f"SELECT * FROM {table}") for table in ("payments", "refunds")]
    verdict(errors or rows != [[(1, 5)]] * 2, f"restored {rows}; {errors[:2]}")
