"""Promised (docs/partitions.md): triggers and `pg_dump` work on partitioned tables.

A trigger of the parent is disabled on one partition. The dump has that ALTER TABLE before the parent's CREATE TRIGGER, so
the restore fails there, and the trigger is on again: it charges a fee to the rows that were exempt.
Control: the trigger is not disabled.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql = Session(dsn)
    sql.must("""CREATE TABLE rides (kind text, cents int) PARTITION BY LIST (kind);
                CREATE TABLE free_rides PARTITION OF rides FOR VALUES IN ('free');
                CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents := NEW.cents + 30; RETURN NEW; END';
                CREATE TRIGGER fee BEFORE INSERT ON rides FOR EACH ROW EXECUTE FUNCTION add_fee()""")
    if not args.control:
        sql.must("ALTER TABLE free_rides DISABLE TRIGGER fee")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors, restored("INSERT INTO rides VALUES ('free', 0) RETURNING cents")]


compare(run)
