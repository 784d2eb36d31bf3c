"""Promised: `import` copies the stored settings, and `--check` lists what stands in the way (docs/replication.md).

Happens: what `ALTER SYSTEM` or postgresql.conf has set is neither copied nor mentioned. After the move, the same statement stores
another day and another moment, and transactions that were serializable run at READ COMMITTED.

Control: the same settings are stored for the database.
"""
from rig import Cluster, args, verdict
from streams_rig import run_import, source, start_import, until

SETTINGS = {"TimeZone": "Asia/Tokyo", "DateStyle": "ISO, DMY", "default_transaction_isolation": "serializable"}
ASK = """INSERT INTO charges VALUES (1, '03/04/2027', '2027-01-01 00:00')
    RETURNING day::text, (at AT TIME ZONE 'UTC')::text, current_setting('transaction_isolation')"""

with Cluster(replicas=0) as cluster, source() as postgres:
    there = postgres.session()
    there.must("CREATE TABLE charges (id int PRIMARY KEY, day date, at timestamptz)")
    for name, value in SETTINGS.items():
        there.must(f"ALTER {'DATABASE postgres' if args.control else 'SYSTEM'} SET {name} = '{value}'")
    there.must("SELECT pg_reload_conf()")
    assert until(lambda: postgres.session().must("SHOW TimeZone") == [("Asia/Tokyo",)])
    theirs = postgres.session().must(ASK)
    there.must("DELETE FROM charges")
    said = "".join(start_import(cluster, postgres, *flags).communicate()[0] for flags in (["--check"], []))
    code, _ = run_import(cluster, postgres, "--finish")
    ours = cluster.session()(ASK)
is_told = all(name.lower() in said.lower() for name in SETTINGS)
verdict(code == 0 and ours != theirs and not is_told, f"the insert gave {theirs}, and gives {ours}; import said {said!r}")
