# W673: a deferred trigger's `STABLE` function sees writes that PostgreSQL hides from it (not mended)

## How it showed
A deferred constraint trigger had a `STABLE` function that failed unless the entries added up to zero. Outside a transaction block, PostgreSQL 15 committed
`INSERT INTO entry VALUES (5)`, since the function did not see that row. Ledgerline's function saw it, and failed.

## Cause
Ledgerline gives the function everything that is about to be committed. PostgreSQL seems to give it a snapshot with the present command number, which a statement
that commits by itself has not advanced, unless something else happened to do so. These runs on PostgreSQL 15 agree with that.

| The insert | The function sees its row |
|---|---|
| Alone | No |
| Between `BEGIN` and `COMMIT` | Yes |
| Alone, and it has a foreign key that is checked | Yes |
| Alone, and that key is null | No |

## Fix
None, and none was built. To copy PostgreSQL would commit the very entries that such a trigger is written to refuse, and would take a count of all the places where it advances that number.
A refusal could be no narrower than a stable deferred trigger that reads what its lone statement wrote. That is every posting to such a ledger, though the two agree on each one that is balanced.
They also agree if the function is left volatile, as it is by default.

## Cost
None.

## Test
`crates/server/tests/server/stable_deferred_triggers.rs` has one that is expected to fail.
