"""docs/search.md lists how text search differs from PostgreSQL.

`ts_rank` differs too, for a query of seven operands or more that has both `a` and `a:*`. The control has no prefix.
"""
from planner_rig import compare
from rig import args

WORDS = ["a", "b", "c", "d", "e", "f", "g", "h" if args.control else "a:*"]
compare("SELECT", *(f"SELECT ts_rank('a:1 ab:2 ac:3 b:4', '{' | '.join(WORDS[at:] + WORDS[:at])}'::tsquery)" for at in range(len(WORDS))))
