"""Promised: during an import "the source stays in use", and each of its transactions is applied (docs/replication.md). A key can
refuse a TRUNCATE there, but here both sides have the same keys, and the statement names every table that they tie together.

Happens: the source runs TRUNCATE batches, entries, where the partitioned `entries` references `batches`. The stream names `batches`
and every partition of `entries`. Ledgerline refuses that with 0A000, as the root, which holds no rows, is not named. The import
stands at that transaction for ever.

Control: `entries` is not partitioned.
"""
from rig import Cluster, args, verdict
from streams_rig import last_error, must_import, source, until

with Cluster() as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    rest = "" if args.control else "PARTITION BY RANGE (id); CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (0) TO (100)"
    there.must(f"CREATE TABLE batches (id int PRIMARY KEY); CREATE TABLE entries (id int PRIMARY KEY, batch int REFERENCES batches) {rest}")
    there.must("INSERT INTO batches VALUES (1); INSERT INTO entries VALUES (1, 1)")
    must_import(cluster, postgres)
    there.must("TRUNCATE batches, entries")
    there.must("INSERT INTO batches VALUES (2)")
    followed = until(lambda: here("TABLE batches") == [(2,)], 12)
    verdict(not followed, f"the source has batches {there('TABLE batches')}, Ledgerline {here('TABLE batches')}; last_error {str(last_error(here))[:130]}")
