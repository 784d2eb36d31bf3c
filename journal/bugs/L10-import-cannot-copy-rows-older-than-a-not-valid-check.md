# L10: rows that are older than a `NOT VALID` check pass `--check` and can never be copied

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L9. **Needs:** plain use.
**Shows:** The source has `CHECK (cents > 0) NOT VALID` and one old row with 0. The copy fails for ever with `23514` (2 of 2). **Control:** no old row breaks the check.

## Cause
`copy` in `import/schema.rs` runs the whole dump before the rows, also the part that `pg_dump` puts after them. A domain's `NOT VALID` check is in that part too.

## Fix
None yet.

## Test
`checks/known-bugs/L10-import-cannot-copy-rows-older-than-a-not-valid-check.py`, which is expected to fail.
