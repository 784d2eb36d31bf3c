# L21: the way back stops at the first update of a keyless table with a `json` column

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L3. **Needs:** plain use.
**Shows:** The table has `REPLICA IDENTITY FULL`, as `--check` advises, and the move gives no warning. After one update on Ledgerline, PostgreSQL fails with "could not identify an equality operator for type json", and no table follows any more (2 of 2). **Control:** `jsonb`.

## Cause
the limit is PostgreSQL's, but `import/finish.rs` checks nothing about whether the source can be a subscriber.

## Fix
None yet.

## Test
`checks/known-bugs/L21-way-back-stops-at-a-keyless-table-with-json.py`, which is expected to fail.
