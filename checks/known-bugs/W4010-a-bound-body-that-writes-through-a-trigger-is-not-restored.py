"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

A dump creates triggers after routines. Ledgerline refuses a BEGIN ATOMIC body that writes to a view until the view has its
INSTEAD OF trigger.
Control: the view takes writes without the trigger.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    Session(dsn).must(f"""CREATE TABLE entries (cents int); CREATE VIEW amounts AS SELECT {"" if args.control else "DISTINCT"} cents FROM entries;
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.entries VALUES (NEW.cents); RETURN NEW; END';
        CREATE TRIGGER post INSTEAD OF INSERT ON amounts FOR EACH ROW EXECUTE FUNCTION post();
        CREATE PROCEDURE pay() BEGIN ATOMIC INSERT INTO amounts VALUES (5); END""")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors, restored("CALL pay()")]


compare(run)
