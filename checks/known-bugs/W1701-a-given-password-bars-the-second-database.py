"""Promised (docs/replication.md): `import` copies a database with its roles, and refuses only what would give a role a right.
The first import says that a role with an MD5 password will need a password, and the operator gives it one.
The same server's second database is then refused, as its role is taken for another. The control gives no password."""

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, run_import, source

with Cluster() as cluster, source(password_encryption="md5") as postgres:
    here, there = cluster.session(), postgres.session()
    there.must("CREATE ROLE app LOGIN PASSWORD 'pin'")
    for side in here, there:
        side.must("CREATE DATABASE second")
    must_import(cluster, postgres)
    if not args.control:
        here.must("ALTER ROLE app PASSWORD 'pin'")
    code, said = run_import(cluster, postgres, "--database=second", dsn=conninfo(postgres.dsn, dbname="second"))
verdict(code != 0, said)
