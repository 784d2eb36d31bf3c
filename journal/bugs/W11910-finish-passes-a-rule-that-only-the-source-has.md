# `import --finish` passes a rule that only the source has

Found by a model testing imports and change streams.

## How it showed
- **Promise:** it stops if definitions differ. Its table's "Not compared" column does not list rules, and nor does its "Compared" column.
- **Needs:** `CREATE RULE … ON DELETE … DO INSTEAD NOTHING`, which Ledgerline supports, on the source while the import follows.
- **Seen:** a `DELETE` that the source ignored emptied the ledger after the move.
- **Control:** the same guard as a trigger stops `--finish`.
- **Cause:** neither `definitions.sql` nor `texts::digests` reads `pg_rewrite`.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11910-finish-passes-a-rule-that-only-the-source-has.py) is expected to fail.
