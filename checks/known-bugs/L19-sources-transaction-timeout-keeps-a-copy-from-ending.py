"""Promised: the source needs only wal_level, slots, senders and a superuser, and --check lists what would be refused
(docs/replication.md). The code resets the source's timeouts since "a long copy must not be cut short".

Happens: PostgreSQL 17 and later have transaction_timeout, which is not reset. If postgresql.conf sets it, a table whose copy takes
longer is begun again for ever.

Control: the source has the same statement_timeout in its place.
"""
import os

from rig import Cluster, args, verdict
from streams_rig import last_error, run_import, source

setting = "statement_timeout" if args.control else "transaction_timeout"
with Cluster() as cluster, source(bin=os.environ["PG18BIN"], **{setting: "300ms"}) as postgres:
    there = postgres.session(options=f"-c {setting}=0")
    there.must("CREATE TABLE charges (id int PRIMARY KEY, note text UNIQUE); INSERT INTO charges SELECT g, md5(g::text) FROM generate_series(1, 1000000) g")
    checked, said = run_import(cluster, postgres, "--check")
    if checked != 0:
        assert "transaction_timeout" in said, said
        verdict(False, f"--check refuses it: {said}")
    code, _ = run_import(cluster, postgres, seconds=60)
    error = last_error(cluster.session())
    assert code == 0 or error
    verdict(code != 0, f"--check passed; the import gave {code}; last_error {error}")
