# W62: a panic on a thread that computed for a statement stopped the node

## How it showed
It was suspected from reading. No input is known that makes these threads panic, so it was reproduced with a panic that
tests can ask for. The process ended, where the same panic on the statement's own thread gives `XX000`.

## Cause
The panic hook lets a panic unwind only on a thread that is polling a request. Texts of over 64 KB are parsed on another
thread, and so are long searches for regular expressions, large sorts and the hashing of passwords.

## Fix
The hook knows those threads, and applies the same rules to them: the panic must come from `sql`, `value` or a library,
with no shared lock held. It prints the panic's place. The caller of `in_background` then raises the panic again on its
own thread, where the usual rules decide. A sort or a password fails with `XX000`.

## Cost
A panic in a sort or a password is in the log, but is not counted in `ledgerline_statement_panics_total`.

## Test
`a_panic_on_a_thread_that_computes_for_a_statement_fails_only_that_statement`, and a new case of
`any_other_panic_stops_the_process`, in `crates/server/tests/server/panics.rs`.
