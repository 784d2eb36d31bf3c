# Z2: an upsert took a row that its view hides

Found by a model comparing the planner and values with PostgreSQL 15.

## How it showed
A tenant's `ON CONFLICT DO UPDATE … RETURNING` through a `security_barrier` view read another tenant's row, and made it its own.

## Cause
The row in an upsert's way was tested against policies, and not against views.

## Fix
It must pass every view as far as the outermost barrier, before any of the statement's expressions sees it. Otherwise the statement gets `55000`. PostgreSQL 15.18 lets it through, and the finder saw 15.20 refuse it.

## Test
`an_upsert_neither_reads_nor_changes_a_hidden_row`.
