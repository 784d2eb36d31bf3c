"""Promised (docs/partitions.md): tables are partitioned on expressions as in PostgreSQL 15, and pruning changes no answer.

A table is partitioned by a field of a composite column. ALTER TYPE ... RENAME ATTRIBUTE is accepted, but the key keeps the old name.
The table can then be neither read nor written. Once another attribute takes that name, queries prune the wrong partition and miss committed rows.
Control: no attribute is renamed.
"""
from partitions_rig import compare_steps
from rig import args


def rename(old: str, new: str) -> str:
    return "SELECT 1" if args.control else f"ALTER TYPE route RENAME ATTRIBUTE {old} TO {new}"
compare_steps(
    """CREATE TYPE route AS (city int, destination int);
       CREATE TABLE rides (id int, route route) PARTITION BY LIST (((route).city));
       CREATE TABLE rides_1 PARTITION OF rides FOR VALUES IN (1); CREATE TABLE rides_2 PARTITION OF rides FOR VALUES IN (2);
       INSERT INTO rides VALUES (7, (1, 2))""",
    [
        rename("city", "origin"),
        "SELECT id FROM rides",
        rename("destination", "city"),
        f"SELECT id FROM rides WHERE (route).{'destination' if args.control else 'city'} = 2",
    ],
    may_refuse=True,
)
