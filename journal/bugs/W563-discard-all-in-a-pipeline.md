# W563: `DISCARD ALL` runs after another statement of a pipeline

## How it showed
Random pipelines without `BEGIN` were sent to Ledgerline and to PostgreSQL 15. PostgreSQL refused a `DISCARD ALL` that followed another statement
with `25001`. Ledgerline ran it.

## Cause
The statement asked only whether a block is open.

## Fix
The session notes when an Execute has run a statement that PostgreSQL leaves uncommitted, and refuses `DISCARD ALL` until that transaction ends.
An empty statement, a Bind alone, and those after which PostgreSQL commits, such as `DISCARD ALL` itself, do not count. Nor do `REINDEX` and the concurrent
forms with `IF EXISTS` or `IF NOT EXISTS`, since PostgreSQL commits after those if they find nothing to do.

## Cost
A client that relied on the old behaviour now fails, as it does with PostgreSQL 15.

## Test
`a_pipeline_is_a_block_for_a_discard`, in `crates/server/tests/server/extended.rs`, fails on the old code. `a_discard_may_follow_what_postgresql_has_committed` guards the resets that must keep working.
