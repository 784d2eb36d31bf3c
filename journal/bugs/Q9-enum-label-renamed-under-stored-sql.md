# Q9 and T6: an enum's label could be renamed under stored SQL that spells it

## How it showed
A partial index had the predicate `state = ANY ('{new,held}')`. Renaming `new` succeeded, and every query of the table then
failed with `22P02`. If another label took the old name, the index hid that label's rows in silence (Q9). The same happened
with a plain `'new'`, if the rename overlapped the transaction that made the index (T6).

## Cause
Such a rename is meant to be refused, but the search looked only for the label as a whole string. And a definition that held
only a label did not count as using its enum, so the two transactions claimed nothing in common.

## Fix
The search also looks inside the strings that are arrays or rows, though not JSON objects. The binder records each enum whose label it reads, and the
stored SQL then uses that type, so a rename waits for such a definition, or the definition for the rename.

PostgreSQL allows the rename, since it stores labels by number. Here it stays a refusal with `0A000`, as `docs/sql.md` says.

## Test
The schedules about labels in `crates/server/tests/schedules/stored_sql.txt`.
