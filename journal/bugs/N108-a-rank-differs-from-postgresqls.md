# N108: Text search differs from PostgreSQL in ways that the manual omits

Found by a model reading the project's records.

## How it showed
Text search differs from PostgreSQL in ways that the manual omits. Two of 55,800 generated statements gave other headlines, and `ts_rank` can differ for a query of seven operands with both `a` and `a:*`.
Recorded: `journal/gin.md`.

## Cause
As above. It has not been traced further.

## Fix
None, as it is a difference that PostgreSQL's manual allows, and `docs/search.md` lists it. PostgreSQL sorts a query's operands by their text and keeps one of each. Which of `a` and
`a:*` that is depends on its quicksort, which is stable only below seven items. Its manual (12.3.3, 12.3.4) gives no formula for a rank, and no rule for the choice among equally good fragments.
The two headlines were not kept, and have not been found again.

## Test
None.
