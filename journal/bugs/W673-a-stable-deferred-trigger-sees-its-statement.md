# W673: a deferred trigger's `STABLE` function sees writes that PostgreSQL hides from it

## How it showed
A deferred constraint trigger had a `STABLE` function that failed unless the entries added up to zero. Outside a transaction block, PostgreSQL 15 committed
`INSERT INTO entry VALUES (5)`, since the function did not see that row. Ledgerline's function saw it, and failed.

Nor does PostgreSQL show such a function what an earlier deferred trigger of the same commit wrote, even in a transaction block. Ledgerline does.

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
None. An imitation was built, in two forms, and undone. When a query string's only statement committed, it gave stable deferred triggers a snapshot without the transaction's writes,
unless a routine had run or a foreign key had been checked, since those are where PostgreSQL advances the number.

The first form overlooked the parents that are found as a row is written, and hid rows that PostgreSQL shows in 4 of 286 generated cases. The second counted those, and was compared on 493:

| Outcome | Cases |
|---|---|
| Mended | 208 |
| Still saw a row that PostgreSQL hides, as after a `BEFORE` trigger that runs no query | 84 |
| Had been right, and now missed a row that PostgreSQL sees | 8 |

The last kind committed an unbalanced entry that PostgreSQL refuses. Whether a volatile function is called at all goes by the plan. In
`WITH x AS (INSERT INTO entry …) SELECT FROM p, empty WHERE f(p.id)`, PostgreSQL calls `f` once the tables are analyzed, and so its trigger sees the row. Ledgerline never calls it.
So no record of what ran here can tell what PostgreSQL shows, and a check that misses a row is worse than one that sees more.
To hide the rows only where no function, immediate trigger or foreign key is involved at all would leave the bug open for any ledger with a foreign key, and was not built.
Nor was one snapshot for all the stable triggers of a commit, which would hide the other triggers' writes.

A refusal could be no narrower than a stable deferred trigger that reads what its lone statement wrote. That is every posting to such a ledger, though the two agree on each one that is balanced.
They also agree if the function is left volatile, as it is by default.

## Cost
None.

## Test
`crates/server/tests/server/stable_deferred_triggers.rs` has two that are expected to fail.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
