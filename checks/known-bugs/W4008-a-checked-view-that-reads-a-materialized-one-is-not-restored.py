"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

A dump fills materialized views last. Until then a view WITH CHECK OPTION that reads one in a subquery is refused.
Control: no CHECK OPTION.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    Session(dsn).must(f"""CREATE TABLE payments (account int); CREATE MATERIALIZED VIEW open_accounts AS SELECT 1 AS id;
        CREATE VIEW allowed AS SELECT * FROM payments WHERE account IN (SELECT id FROM open_accounts)
            {"" if args.control else "WITH CHECK OPTION"}""")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors, restored("INSERT INTO allowed VALUES (1)")]


compare(run)
