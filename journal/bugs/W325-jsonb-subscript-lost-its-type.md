# W325: in PL/pgSQL, a subscript of `jsonb` lost its type

## How it showed
`j[1] := '1'` made `{"1": 1}` of a null `jsonb` variable, where PostgreSQL makes `[null, 1]`. In a field of a `record`, `r.j['01'] := '1'`
made an array where PostgreSQL makes an object, and `r.j['k']` failed with `22P02`.

## Cause
The compiler gave each subscript a hidden variable, of type text if the target was declared `jsonb` and otherwise of type integer. But
`jsonb` takes both, with different meanings, and the type of a record's field is not known until the statement runs.

## Fix
Unless the variable is declared as an array, a subscript keeps its own type, and is converted when the assignment runs.

## Cost
Such a subscript takes two small allocations. A `numeric` subscript of `jsonb` now fails with `42804`, as in PostgreSQL.

## Test
The function `subscripts` in `crates/server/tests/scripts/rare_forms.sql`.
