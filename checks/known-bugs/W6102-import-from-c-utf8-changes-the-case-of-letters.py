"""Promised: `import --check` lists what stands in the way (docs/replication.md). It warns of other locales, since Ledgerline has only C.

Happens: a source in C.UTF-8 gets no word, though `lower`, `upper` and `ILIKE` know all letters there, and only ASCII here.
After the move, a look-up by lower(email) misses its rider, and the unique index admits the same address again.

Control: the source has the locale C.
"""
from rig import Cluster, args, verdict
from streams_rig import conninfo, run_import, source, start_import

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must(f"CREATE DATABASE shop TEMPLATE template0 LOCALE '{'C' if args.control else 'C.UTF-8'}'")
    there, dsn = postgres.session(dbname="shop"), conninfo(postgres.dsn, dbname="shop")
    there.must("""CREATE TABLE riders (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX ON riders (lower(email));
        INSERT INTO riders VALUES (1, 'Émile@example.com')""")
    asked = ["SELECT id FROM riders WHERE lower(email) = 'émile@example.com'", "BEGIN", "INSERT INTO riders VALUES (2, 'émile@example.com')", "ROLLBACK"]
    theirs = [there(sql) for sql in asked][::2]
    said = "".join(start_import(cluster, postgres, *flags, dsn=dsn).communicate()[0] for flags in (["--check"], []))
    code, _ = run_import(cluster, postgres, "--finish", dsn=dsn)
    here = cluster.session()
    ours = [here(sql) for sql in asked][::2]
verdict(code == 0 and ours != theirs and "C.UTF-8" not in said, f"the look-up and the duplicate gave {theirs}, and give {ours}; import said {said!r}")
