"""Promised (docs/partitions.md): keys and `pg_dump` work on partitioned tables.

A dump creates what depends on a primary key before it attaches the partitions to that key. Ledgerline then refuses a
materialized view that groups by it, and a bound body with an upsert.
Control: the table is not partitioned.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    Session(dsn).must(f"""CREATE TABLE rides (id int PRIMARY KEY, cents int)
            {"" if args.control else "PARTITION BY RANGE (id); CREATE TABLE all_rides PARTITION OF rides DEFAULT"};
        CREATE MATERIALIZED VIEW totals AS SELECT id, cents, count(*) FROM rides GROUP BY id;
        CREATE PROCEDURE ride() BEGIN ATOMIC INSERT INTO rides VALUES (1, 5) ON CONFLICT ON CONSTRAINT rides_pkey DO NOTHING; END""")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors, restored("SELECT * FROM totals"), restored("CALL ride()")]


compare(run)
