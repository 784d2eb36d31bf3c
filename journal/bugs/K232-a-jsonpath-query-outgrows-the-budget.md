# A `jsonpath` query can take three times the memory budget before it fails

Found by a model that tried the admitted bugs on real processes.

## How it showed
One query grows the node by 3,100 MB under a budget of 1,100 MB, and then gets `53200`. It needs: any role.

## Cause
`operands` in `json_path/evaluate.rs` is charged after its vector has grown. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K232-a-jsonpath-query-outgrows-the-budget.py) is expected to fail.
