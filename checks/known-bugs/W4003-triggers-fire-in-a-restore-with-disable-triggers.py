"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

`pg_restore --data-only --disable-triggers` sends DISABLE TRIGGER ALL, which is refused on a table with a foreign key.
It reports that and goes on, so the table's own trigger posts each payment to its balance again.
Control: there is no foreign key.
"""
import subprocess
from collections.abc import Sequence

from psycopg.conninfo import make_conninfo

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql = Session(dsn)
    sql.must(f"""CREATE TABLE accounts (id int PRIMARY KEY, balance int);
                 CREATE TABLE payments (account int {"" if args.control else "REFERENCES accounts"}, cents int);
                 CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql
                     AS 'BEGIN UPDATE public.accounts SET balance = balance - NEW.cents WHERE id = NEW.account; RETURN NEW; END';
                 CREATE TRIGGER post AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post();
                 INSERT INTO accounts VALUES (1, 100); INSERT INTO payments VALUES (1, 30)""")
    sql.must("CREATE DATABASE restored")
    copy = make_conninfo(dsn, dbname="restored")
    dump = subprocess.run([f"{bin}/pg_dump", "-Fc", dsn], capture_output=True, check=True).stdout
    restore = [f"{bin}/pg_restore", "-d", copy]
    subprocess.run([*restore, "--schema-only"], input=dump, check=True)
    said = subprocess.run([*restore, "--data-only", "--disable-triggers"], input=dump, capture_output=True).stderr
    return [said.decode().splitlines()[:1], Session(copy)("SELECT balance FROM accounts")]


compare(run)
