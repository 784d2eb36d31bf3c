# E5: rows that a load had spilled reached a statement that began before them

## How it showed

In the transaction that had created a table, a function loaded 50,000 rows into it. `SELECT f(), (SELECT count(*) FROM
t)` counted nearly all of them, and not none. So did a stable function in its place, which is the fourth case of T11. A
check's stable function saw the rows of its own statement. An update whose function changed the same row and then loaded
did not fail with 27000, and committed an index that disagreed with its table.

## Cause

Spilled rows lose their stamps, so a load may spill only while no other snapshot of its transaction is in use. But
statements of one row, which run in place, did not count themselves as open. Nor did a stable function that took a
snapshot of its own. And the planner looked for functions in the statement, but not in the table's rules.

The same held for an expression that is evaluated outside any query (a PL/pgSQL assignment, the arguments of `CALL` or
`EXECUTE`), and for a stable trigger function, which reads with the snapshot of the `INSERT` or `COPY` that fires it.

## Fix

A statement now counts as open from the place where it takes its snapshot, however it then runs, and so do a stable
function, an expression that calls one, and a `COPY` that fires one. `SELECT load()` needs no snapshot, and its load still
spills. An insert does not spill if a check, an index, a generated column, a trigger or a trigger's condition calls a
user's function that is not volatile.

## Cost

Loads of those shapes are now buffered, so the bound of 1 GB on a transaction applies to them. `COPY` is affected only
if a trigger's function is not volatile, or if a default or a check calls a stable function that reads the table itself.

At first any stable default or check kept a `COPY` from spilling. But `pg_restore` creates checks before it loads, so a
dump of a large table with such a check could not be restored. Now the load moves its table, even one that its transaction
made, and keeps its first snapshot. That cannot read the new trees, so spills into them are safe. A function that first
reads the table after the move fails with 40001.

## Test

The tests in `crates/server/tests/server/spills.rs`, and `a_large_copy_keeps_one_snapshot_for_its_stable_functions` and the two after it in `memory.rs` beside it.
