# W672: an element that was assigned from no row became null by itself

## How it showed
In PL/pgSQL, `a[1] := n FROM t WHERE false` made `{NULL,2}` of `{1,2}`. PostgreSQL 15 makes the whole of `a` null. So it does for `jsonb`, and for an empty set as the value.

## Cause
PostgreSQL's query computes the whole new array, so with no row it has no array. Ledgerline's computes only the element.

## Fix
It is refused with `0A000`, as an empty set beside a call in a subscript already was. A value that is written as a subquery, in parentheses, gives a null element in both.

## Cost
None. The first form also refused `a[f()] := n FROM t` if `n` was null, which had been right: beside a call in a subscript the value is computed as a subquery,
and no row looked like a null. A review found that, and the subquery now gives its whole row.

## Test
`crates/server/tests/server/element_assignments.rs` fails without the fix.
