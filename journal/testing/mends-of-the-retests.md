# Finds (0.2.0 has none of them)
## W2100: a record's fields are moved by name (wrong answer, stored)
Promise: an upgrade keeps answers. Needs: a PL/pgSQL `record` with a type's field names in another order, used as that type in SQL; no partition. Every time.
0.2.0 goes by position, PostgreSQL 15 refuses. Control: other field names. Cause: `in_order_of`, crates/planner/src/bind/partition_rows.rs (I3).
## W2101: a parent's owner cannot index by its own function (refusal)
Promise: compatibility. Needs: a partition that a superuser made. Every time. Control: the owner makes it.
Cause: `check_code_for` in `inherit_index`, crates/sql/src/ddl/table/partition/inherit.rs. It looks deliberate.
## W2102: a chosen name collides with a constraint trigger's (refusal)
Promise: compatibility. Every time. Control: another name. Cause: `require_distinct_names` in crates/sql/src/ddl/table/constraint.rs counts triggers, and the choice of a name apparently does not.
# Held
116 lines of SQL were compared on PostgreSQL 15, 0.2.0 and the new build (scratch/a.sql, b.sql), among them 14 SERIALIZABLE transactions with savepoints, in one session.
# Leads
`jsonb_agg(DISTINCT xid8)` without ORDER BY now sorts as text. Not run: import, vouch, W1200, W1206, W1304, W1500, W1600-W1602, concurrent schedules, an upgrade in place.
