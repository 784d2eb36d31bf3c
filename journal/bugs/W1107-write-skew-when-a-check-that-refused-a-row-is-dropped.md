# W1107: write skew under SERIALIZABLE, when a check that refused a row is dropped

Found by a model testing isolation and locks.

## How it showed
**Promise:** P99. **Needs:** a caught error, beside a migration that also moves rows. It was not compared with PostgreSQL, which probably allows it.
**Shows:** a check refuses A's payment, and A parks it. B drops the check, and posts all that is parked. Both commit, and the payment stays parked. A rolled-back delete beside a new foreign key or trigger is alike (seen three times). **Control:** the limit is a row that a trigger reads.

## Cause
the catalog's reads are not noted, and `Transaction::rollback_to` frees the table's lock that guarded them. `count_unguarded_reads` in `crates/engine/src/transaction/guarded.rs` counts only rows. A cure that makes a freed table lock a read of the definition would mend W1101 too.

## Fix
None yet.

## Test
`checks/known-bugs/W1107-write-skew-when-a-check-that-refused-a-row-is-dropped.py`, which is expected to fail.
