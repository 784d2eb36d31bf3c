"""Promised (docs/replication.md): `--finish --way-back` moves the database, and `--check` tells if the way back will be refused.

Happens: a column whose default draws from a sequence is null in one row. `--check` passes, and `--finish --way-back` fails with
"invalid input syntax for type numeric", which names no table.

Control: that row has a number.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must(f"""CREATE SEQUENCE numbers; CREATE TABLE invoices (id int PRIMARY KEY, number bigint DEFAULT nextval('numbers'));
        INSERT INTO invoices VALUES (1, DEFAULT), (2, {"DEFAULT" if args.control else "NULL"})""")
    must_import(cluster, postgres, "--check")
    must_import(cluster, postgres)
    code, said = run_import(cluster, postgres, "--finish", "--way-back")
verdict(code != 0, said)
