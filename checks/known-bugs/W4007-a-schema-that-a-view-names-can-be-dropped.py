"""Promised (docs/sql.md): a statement gives PostgreSQL's answer, or 0A000.

A `regnamespace` literal does not keep its schema from being dropped. The view then fails, and so does its dump's restore.
Control: the schema is not dropped.
"""
from partitions_rig import compare_steps
from rig import args

compare_steps(
    "CREATE SCHEMA staging; CREATE VIEW staged AS SELECT relname::text FROM pg_class WHERE relnamespace = 'staging'::regnamespace",
    [*([] if args.control else ["DROP SCHEMA staging"]), "SELECT * FROM staged"],
    may_refuse=True,
)
