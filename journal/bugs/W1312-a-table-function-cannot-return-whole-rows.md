# W1312: a table function cannot return whole rows

Found by a model testing types and definitions.

## How it showed
`RETURNS TABLE (a, b) AS 'SELECT t FROM t'` gets `42P13`.

## Cause
Not traced.

## Fix
None yet.

## Test
`checks/known-bugs/W1312-a-table-function-cannot-return-whole-rows.py`, which is expected to fail.
