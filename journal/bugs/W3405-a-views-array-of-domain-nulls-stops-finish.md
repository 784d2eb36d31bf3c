# W3405: a materialized view's array of a domain's nulls stops `--finish`

Found by a model testing the mends of import.

## How it showed
A view had `array_agg` of an outer join's column, whose domain is `NOT NULL`. `--finish` failed before the pause with "domain does not allow null values". 0.2.0 moved it, by refreshing the view.

## Cause
`copy_rows` in `import/views.rs` avoids a column's own domain, but casts to an array of one, which tests its items.

## Fix
An array of a domain is read as an array of its base type. A domain within a composite type, or one over an array within an array, is still tested, and such a view is refused before the pause.

## Test
`the_way_back_takes_nulls_and_keys_that_are_drawn_again` in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
