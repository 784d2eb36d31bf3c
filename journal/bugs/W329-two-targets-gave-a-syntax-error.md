# W329: valid targets in PL/pgSQL, and a constant as an output, gave a syntax error

## How it showed
`a[1].f := 1` and `r.f.g := 1` failed with `42601`, though PostgreSQL runs them. `CALL p(k)`, with a `CONSTANT` for an output, gave `42601` and not `22005`.

## Cause
The compiler knows a target only as a variable, at most one field, and then subscripts. For a `CALL` it took a constant for an expression.

## Fix
The two assignments are refused with `0A000`, and `docs/sql.md` lists them. A `CALL` tests its outputs for constants when it runs, as PostgreSQL does.

## Cost
None.

## Test
The end of `scripts/rare_forms.sql`, and the schedule about fields in `schedules/refusals.txt`, in `crates/server/tests`.
