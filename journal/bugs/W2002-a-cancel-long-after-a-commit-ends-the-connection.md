# W2002: a cancel after a routine's commit can end the connection

Found by a model that tested the mends of commits' outcomes.

## How it showed
A cancel or a timeout during `COMMIT; v := slow()` gives `08007`, and not `57014`. It came with A4's fix, whose bug denied a commit.

## Cause
A simple expression of PL/pgSQL never calls `note_work`.

## Fix
An expression counts as new work once it waits or yields, as an argument of `CALL` too. So do 16,384 passes of a routine's loops.
Counting every expression was weighed and dropped: a procedure that commits and then only builds its result would again be reported as canceled (A4).
For the same reason a few long calls of built-in functions, with no wait, still end in `08007`.

## Test
The two tests of cancels in `crates/server/tests/server/late_interrupts.rs`.
