# W3604: a concurrent detach turns a stored cast round

Found by a model testing the last mends of SQL.

## How it showed
After `DETACH PARTITION … CONCURRENTLY` of a partition whose columns are in another order, a view shows payer and payee swapped, and a procedure stores them so.
It came with W2501's fix. 0.2.0 swaps them even before the detach (I3).

## Cause
`run` in `sql/src/ddl/table/partition/detach.rs` notes the former ancestors on a fresh draft. It then adds the bound's check to its older `relation`, which lacks the note.

## Fix
The check is added to the table as it is after the note.

## Test
`earlier_rows::a_concurrent_detach_keeps_casts_by_name`.
