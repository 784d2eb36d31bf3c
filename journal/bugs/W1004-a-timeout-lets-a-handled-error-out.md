# W1004: a timeout lets a handled error out

Found by a model running the record of clients.

## How it showed
A timeout came between a division by zero and its `EXCEPTION` handler. The client got `22012`, and not `57014`, once in 6,000 statements.

## Cause
By reading, the search for a handler in `routine/interpreter.rs` stops at an interrupt, and returns the earlier error.

## Fix
None yet.

## Test
`checks/known-bugs/W1004-a-timeout-lets-a-handled-error-out.py`, which races, and is expected to fail.
