"""Promised (docs/partitions.md): keys, foreign keys and `pg_dump` work on partitioned tables; a dump restores into Ledgerline.

A partition's part of its parent's unique index is made its primary key, with USING INDEX. Ledgerline accepts that, but refuses its own
dump of it. The parent's index stays invalid, and the foreign key that rests on it is lost: an orphan is stored.
Control: no USING INDEX. Refusing that statement would mend this too.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql = Session(dsn)
    sql.must("""CREATE TABLE bills (id int NOT NULL, month int NOT NULL) PARTITION BY LIST (month);
                CREATE TABLE bills_1 PARTITION OF bills FOR VALUES IN (1); CREATE UNIQUE INDEX ON bills (id, month);
                CREATE TABLE lines (id int, month int, FOREIGN KEY (id, month) REFERENCES bills (id, month))""")
    if not args.control:
        sql("ALTER TABLE bills_1 ADD PRIMARY KEY USING INDEX bills_1_id_month_idx")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors, restored("INSERT INTO lines VALUES (7, 1)")]


compare(run)
