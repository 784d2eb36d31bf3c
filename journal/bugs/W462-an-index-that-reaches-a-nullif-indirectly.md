# W462: an earlier build's index that reaches a `NULLIF` indirectly no longer matches its rows (not mended)

## How it showed
An earlier build made unique indexes on `IMMUTABLE` functions that left `nullif(d, at)`, of a date and a timestamp, to `EXECUTE` or to a function that is not immutable.
After the upgrade each admitted a duplicate. So did one whose function caught W461's refusal with `EXCEPTION WHEN OTHERS`.

## Cause
W380 gave that `NULLIF` PostgreSQL's type, so the functions give other keys. W461 refuses it only in an immutable function's own statements.

## Fix
None. Nothing records which build made an index's entries, and the text that `EXECUTE` runs is not known beforehand. A refusal in every function would stop
right answers that no index holds, and a handler would still catch it. Undoing W380 would bring back a wrong answer for every such query.

`ledgerline verify` reports each row of such an index, and `REINDEX` mends it. The changelog says to run them before clients are let in.

## Cost
None.

## Test
`an_index_that_reaches_such_a_nullif_indirectly_admits_no_duplicate` in `crates/server/tests/server/earlier_builds.rs` is expected to fail.
`verify_finds_such_an_index_and_reindex_mends_it`, beside it, shows the remedy.
