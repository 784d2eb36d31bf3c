# W3300: a serializable reader uses a function's new default beside old rows

Found by a model that tested the mends of transactions.

## How it showed
One commit changed a parameter's default and a row from 5 to 7. An older `SERIALIZABLE` snapshot then read 5 from the row and 7 from the call. So does 0.2.0.

## Cause
W1405's fix compared only a function's body, strictness and settings, and only as its body was run. An aggregate's never is.

## Fix
Defaults and an aggregate's definition are compared too, when a statement that names the function starts. The kin was write skew with a replaced aggregate.

**Cost:** a statement that names a replaced function gets `40001` even if no row would have called it.

## Test
`a_serializable_reader_uses_no_new_default_or_aggregate_beside_old_rows`.
