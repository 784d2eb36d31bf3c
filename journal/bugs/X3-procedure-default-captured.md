# X3: another role's function could take over a procedure's default

## How it showed
A procedure's parameter had a default that called `rate(1)`. Another role, which could create functions in that schema,
added the closer overload `rate(int)`. At the superuser's next `CALL` that role's code ran, and made it a superuser. A
function on the caller's search path could replace a built-in in the same way.

## Cause
`CALL` bound the default's text as if the caller had written it, with the caller's path and every overload. Functions'
defaults were already bound as stored SQL, which sees only what it named when it was stored.

## Fix
`CALL` uses the same `Binder::default_argument` as a function's call does.

## Test
The procedure `charged` in `crates/server/tests/scripts/name_capture.sql`, whose answers are PostgreSQL's.
