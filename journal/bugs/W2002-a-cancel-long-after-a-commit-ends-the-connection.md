# W2002: a cancel after a routine's commit can end the connection

Found by a model that tested the mends of commits' outcomes.

## How it showed
A cancel or a timeout during `COMMIT; v := slow()` gives `08007`, and not `57014`. It came with A4's fix, whose bug denied a commit.

## Cause
A simple expression of PL/pgSQL never calls `note_work`.

## Fix
None yet.

## Test
`checks/known-bugs/W2002-a-cancel-long-after-a-commit-ends-the-connection.py`, which is expected to fail.
