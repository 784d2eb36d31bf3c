# Replacing a function opened a policy to every tenant

## How it showed
Found by a model testing the paths of writes. Once the function's only output had another name, `tenant IN (SELECT
tenant FROM my_tenants())` compared the row with itself.

## Cause
Definitions are stored as text, and their guard did not run for a replaced function.

## Fix
A replacement that changes a parameter's name or mode, adds a default, or changes `VARIADIC` binds every dependent
text before and after. It is refused with `0A000` unless each name reads the very same column. The guard's usual
comparison is looser, and would let two names change places. `ALTER FUNCTION` changes nothing that a call binds by,
but for the name, which was guarded already.

## Test
`crates/sql/tests/schedules/replaced_functions.txt`.
