"""Promised (docs/sql-differences.md): `pg_dump` works as on PostgreSQL.

`pg_dump` 15 does not quote `system_user`, so its own COPY is refused, and the database cannot be dumped.
`--quote-all-identifiers` is refused too. Either way of dumping will do.
Control: the column has another name.
"""
import subprocess

from psycopg.conninfo import make_conninfo

from rig import Cluster, Postgres, Session, args, finish, verdict

programs = Postgres().bin
with Cluster() as cluster:
    sql = cluster.session()
    column = "operator" if args.control else "system_user"
    sql.must(f"""CREATE TABLE audit (id int PRIMARY KEY, "{column}" text); INSERT INTO audit VALUES (1, 'ann')""")
    outcomes = []
    for name, flags in ("plain", []), ("quoted", ["--quote-all-identifiers"]):
        dump = finish([f"{programs}/pg_dump", *flags, cluster.dsn], 60)
        sql.must(f"CREATE DATABASE {name}")
        copy = make_conninfo(cluster.dsn, dbname=name)
        subprocess.run([f"{programs}/psql", "-Xq", copy], input=dump.stdout, capture_output=True, text=True)
        outcomes.append((Session(copy)("SELECT * FROM audit"), dump.stderr.splitlines()[:1]))
    verdict(all(rows != [(1, "ann")] for rows, _ in outcomes), outcomes)
