"""Promised (docs/sql.md): a statement gives PostgreSQL's answer, or 0A000. has_sequence_privilege answers for a table,
has_table_privilege gives null for an index, and a privilege of another kind of object is false where it should be 22023. The control
asks about a table's SELECT.
"""

from planner_rig import compare
from rig import args

CALLS = ["has_sequence_privilege('t', 'select')", "has_table_privilege('t_pkey', 'select')", "has_table_privilege('t', 'execute')"]
compare("CREATE TABLE t (a int PRIMARY KEY)", *(f"SELECT {it}" for it in (["has_table_privilege('t', 'select')"] if args.control else CALLS)))
