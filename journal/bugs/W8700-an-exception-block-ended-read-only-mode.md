# W8700: an exception block ended the read-only mode of `verify`

Found by a model reading the code, while [splitting a session's state](../session-lifetimes.md).

## How it showed
A check calls a function that is declared `IMMUTABLE`, catches an error, and then calls `nextval`. On 24123688, `ledgerline_verify` advanced the sequence
and reported nothing. Without the exception block, it reported 25006 and left the sequence alone.

## Cause
Whether a transaction is read-only was stored twice: in its modes, and in a copy for the executor. `verify` set only the copy.
The end of an exception block restored both from the savepoint's modes, which said that writing was allowed.

## Fix
It is stored once. So such a function now also sees `transaction_read_only` as `on`.

## Test
`a_function_stays_read_only_under_verify_after_its_exception_block` in `crates/server/tests/server/lifetimes.rs`.
