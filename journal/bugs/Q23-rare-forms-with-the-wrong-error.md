# Q23: five rare forms failed with the wrong error

## How it showed
- `$1 BETWEEN a_date AND a_timestamp` gave `42P08`.
- In PL/pgSQL, `CALL p(total => n)` for an output gave `42601`, and so did `a[2:3] := …`.
- `TRUNCATE` under a `CASE` statement whose subject had read the table gave `55006`.
- A function with a default was ambiguous beside its namesake later in the search path.

## Cause
`BETWEEN` copied its operand before the first bound had given it a type. The compiler of PL/pgSQL looked for a variable before an
argument's name, knew no slices, and left the query of a `CASE` open. Only functions with the same parameters hid each other.

## Fix
The second copy takes the parameter's type, though a literal is still read for each bound. The argument's name is skipped, and the
subject is an ordinary expression ([W326](W326-case-took-the-first-of-many-values.md)). Assigning to a slice is refused with `0A000`. The last is mended with [Q16](Q16-built-ins-ignored-the-search-path.md).

## Cost
None.

## Test
`scripts/rare_forms.sql`, `scripts/hidden_functions.sql` and the schedule about a slice in `schedules/refusals.txt`, in `crates/server/tests`.
