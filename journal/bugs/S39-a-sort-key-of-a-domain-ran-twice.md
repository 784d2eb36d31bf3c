# S39: a sort key of a domain was computed twice

Found by a model testing domains and composite types.

## How it showed
`SELECT draw() + 1000 … ORDER BY draw()` drew two numbers for each row, if `draw` returned a domain.

## Cause
Under `+` the call is relabelled with the base type, and `is_written_like` compared the labels.

## Fix
It compares base types. That is safe only since S37's fix, which tells a polymorphic function's instances apart by themselves.

## Test
`crates/sql/tests/scripts/alike_expressions.sql` has PostgreSQL 15's output, which the old code does not give.
