# W6104: `--finish` misses an aggregate, a view's default and a domain's type

Found by a model testing import, streams and dumps.

## How it showed
The source alone replaced an aggregate, gave a view's column a default, and made a domain again with another scale. `--finish` passed. A total, a stored fee and an amount were 101, 30 and 1.2345 on the source, and 1, null and 1.23 on Ledgerline.

## Cause
`texts::read` in `import/texts.rs` has no text for an aggregate, reads columns only of the kinds `r`, `p` and `c`, and leaves out `typbasetype` and `typtypmod`. It reads no rules either, which the guide does not promise.

## Fix
The texts now have an aggregate's functions, state and first value, the defaults of a view's columns, and a domain's base type.

## Test
`no_change_of_the_sources_is_missed_during_the_copy_or_after_a_shared_one`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
