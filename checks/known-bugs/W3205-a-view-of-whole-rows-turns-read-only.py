"""Promised: PostgreSQL's answers (docs/sql.md). A view of a table's whole row takes no more writes once a column is given the table's name.
The control gives it another name."""
from paths_rig import compare
from rig import args

name = "c" if args.control else "t"
compare(renamed=(f"CREATE TABLE t (a int, b int); CREATE VIEW v AS SELECT to_json(t), a FROM t; ALTER TABLE t RENAME b TO {name}",
                 ["DELETE FROM v"]))
