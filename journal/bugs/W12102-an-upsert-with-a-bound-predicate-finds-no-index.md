# An upsert on a partial unique index gets `42P10` if its predicate has a bound value, as SQLAlchemy sends it

Found by a model that built an application as a new user.

## How it showed
- **Kind:** promise. It is only an error.
- **Promise:** PostgreSQL's answer or `0A000`, with every known difference listed.
- **Needs:** `ON CONFLICT (key) WHERE state = $1`, which `on_conflict_do_nothing(index_where=table.c.state == "held")` sends through psycopg 3.
  PostgreSQL 15 and 18 plan an unnamed statement with its values, and find the index. Ledgerline says that there is no such index.
- **Shown:** 3 of 3, and once with SQLAlchemy 2.1 itself.
- **Control:** with a literal it works.
- **Cause:** `fits`, where `crates/planner/src/bind/write.rs` chooses the arbiters, calls `implies` before parameters have values.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12102-an-upsert-with-a-bound-predicate-finds-no-index.py) is expected to fail.
