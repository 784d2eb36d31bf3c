"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

An extension is taken to be in the schema of one of its functions. Once that one is moved, the dump creates the whole
extension there, and a table that calls any other is not restored. All but the one in use are moved here.
Control: they are moved back before the dump.
"""
from collections.abc import Sequence

from partitions_rig import compare, dump_and_restore
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql = Session(dsn)
    sql.must("""CREATE EXTENSION pgcrypto; CREATE SCHEMA private;
                CREATE TABLE cards (number text, hash bytea GENERATED ALWAYS AS (digest(number, 'sha256')) STORED);
                INSERT INTO cards VALUES ('4242')""")
    for function in "gen_random_bytes(int)", "hmac(text, text, text)", "hmac(bytea, bytea, text)", "digest(bytea, text)":
        if (answer := sql(f"ALTER FUNCTION public.{function} SET SCHEMA private")) != "ok":
            return [answer]
        if args.control:
            sql.must(f"ALTER FUNCTION private.{function} SET SCHEMA public")
    restored, errors = dump_and_restore(dsn, bin)
    return [errors[:1], restored("SELECT number FROM cards")]


compare(run, may_refuse=True)
