# W5003: a waiting detach makes an older writer the victim of a deadlock

Found by a model retesting concurrent DDL.

## How it showed
**Promise:** sql-differences: nobody waits behind `CONCURRENTLY`. **Needs:** plain use.
**Shows:** a concurrent detach waits for a loader, which then adds a partition and gets `40P01`. In PostgreSQL both succeed. **Control:** the loader makes a plain table.

## Cause
Since the fix of G2, `lock_all` in `crates/sql/src/ddl/access.rs` claims the definitions before it outwaits the older transactions.

## Fix
None yet.

## Test
`checks/known-bugs/W5003-a-waiting-detach-makes-an-older-writer-a-deadlock-victim.py`.
