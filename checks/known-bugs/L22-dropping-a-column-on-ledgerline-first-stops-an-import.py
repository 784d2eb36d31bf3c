"""Promised: during an import the source stays in use, and "DDL is not replicated. Run any on Ledgerline first" (docs/replication.md).

Happens: that order is right only for additions. A column is dropped on Ledgerline first and then on the source, which takes one
write in between. The import then stands at that write, though both sides have the same schema. Mending the document mends this.

Control: the column is dropped on the source first, and on Ledgerline once that has caught up.
"""
import os

from rig import Cluster, args, verdict
from streams_rig import last_error, must_import, source, until

with open(os.path.join(os.environ.get("CHECKOUT", "."), "docs/replication.md")) as file:
    if "Run any on Ledgerline first" not in file.read():
        verdict(False, "the document no longer advises that order for all DDL")

DROP = "ALTER TABLE charges DROP note"
with Cluster() as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    there.must("CREATE TABLE charges (id int PRIMARY KEY, note text)")
    must_import(cluster, postgres)
    if not args.control:
        here.must(DROP)
    there.must("INSERT INTO charges VALUES (1)")
    there.must(DROP)
    if args.control:
        assert until(lambda: here("TABLE charges"))
        here.must(DROP)
    there.must("INSERT INTO charges VALUES (2)")
    def count() -> int:
        return here.must("SELECT count(*) FROM charges")[0][0]
    verdict(not until(lambda: count() == 2, 12), f"Ledgerline has {count()} of 2 charges; last_error {str(last_error(here))[:100]}")
