# L21: the way back stops at the first update of a keyless table with a `json` column

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L3. **Needs:** plain use.
**Shows:** The table has `REPLICA IDENTITY FULL`, as `--check` advises, and the move gives no warning. After one update on Ledgerline, PostgreSQL fails with "could not identify an equality operator for type json", and no table follows any more (2 of 2). **Control:** `jsonb`.

## Cause
the limit is PostgreSQL's, but `import/finish.rs` checks nothing about whether the source can be a subscriber.

## Fix
`--way-back` is refused before the pause, and `--check` says so. The source is asked to prepare a `SELECT DISTINCT` of each keyless table, so no list of types is kept. A domain's `NOT VALID` check would stop its subscriber too, and is refused with it.

## Test
`a_way_back_that_the_source_could_not_follow_is_refused_before_the_move`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
