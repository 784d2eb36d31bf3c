# `import --finish` passes a column whose collation was changed on the source alone

Found by a model testing imports and change streams.

## How it showed
- **Promise:** it stops if a column "was changed or dropped on the source alone", and a collation that Ledgerline lacks is refused until it is accepted.
- **Needs:** `ALTER COLUMN … TYPE text COLLATE …` on the source while the import follows.
- **Seen:** step 3 and `--finish` passed. A unique index on `lower(email)` then admitted an address that the source had refused with `23505`.
- **Control:** the same migration before the import is refused.
- **Cause:** a column's digest in `texts::digests` lacks `attcollation`, and `locale::problems` reads only the database's locale.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11902-finish-passes-a-collation-changed-on-the-source.py) is expected to fail.
