# W410: a bound `CREATE TABLE AS` read a table that was made after its Bind

## How it showed
A client bound `CREATE TABLE copy AS TABLE t` to a portal, made another `t` earlier in its search path, and executed the portal. The copy was of the new table.
PostgreSQL copies the one that was meant at the Bind.

## Cause
The query of such a statement is compiled only when it runs. The fix of [W334](W334-bound-write-followed-the-search-path.md) refused it after a change of
the path, but not after its session's DDL.

## Fix
It fails with `0A000` after either.

## Cost
It is refused even if that DDL is unrelated. A client that runs nothing between a Bind and its Execute does not meet this.

## Test
`a_bound_create_table_as_does_not_turn_to_what_its_session_has_made_since`, in `crates/server/tests/server/extended.rs`.
