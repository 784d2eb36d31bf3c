# W5002: RENAME VALUE never ends beside overlapping transactions

Found by a model retesting concurrent DDL.

## How it showed
**Promise:** sql-differences: it waits only for older transactions. **Needs:** four clients whose transactions take 2 s.
**Shows:** `RENAME VALUE` and `ADD ATTRIBUTE` each reach a timeout of 20 s. **Control:** transactions of 0.2 s.

## Cause
Since the fix of W1103 they use `lock_all_when_free`, in `crates/engine/src/lock/several.rs`. It stays in a queue for 500 ms at most, which never outlasts the holders.

## Fix
None yet.

## Test
`checks/known-bugs/W5002-renaming-a-label-never-ends-beside-overlapping-transactions.py`.
