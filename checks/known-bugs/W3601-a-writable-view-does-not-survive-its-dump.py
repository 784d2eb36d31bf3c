"""Promised (checks/PROMISES.md 24): pg_dump works as in PostgreSQL. Two writable views give their table an alias, and 0.2.0 adds a column
to it. After the upgrade they still take writes. From their dump one is restored read-only, and the one with CHECK OPTION not at all.
In the control the table has no alias."""
import os

from backups_rig import Scratch
from rig import args, finish, verdict

QUERY = f"SELECT * FROM accounts {'' if args.control else 'a'} WHERE id > 0"
WRITES = ["INSERT INTO plain VALUES (1)", "INSERT INTO checked VALUES (2)"]
PGBIN = os.environ["PGBIN"]

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    sql = live.create().session()
    sql.must(f"""CREATE TABLE accounts (id int); CREATE VIEW plain AS {QUERY}; CREATE VIEW checked AS {QUERY} WITH CHECK OPTION;
        ALTER TABLE accounts ADD note text""")
    sql.must("CREATE DATABASE restored")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    live.session().must("; ".join(WRITES))
    dsn, dump = live.status()["dsn"], f"{scratch.dir}/dump.sql"
    assert finish([f"{PGBIN}/pg_dump", "-f", dump, dsn], 60).returncode == 0
    assert finish([f"{PGBIN}/psql", "-X", "-c", r"\connect restored", "-f", dump, dsn], 60).returncode == 0
    after = [live.session(dbname="restored")(write) for write in WRITES]
verdict(after != ["ok", "ok"], f"after the restore, the writes gave {after}")
