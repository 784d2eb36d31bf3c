# W1004: a timeout lets a handled error out

Found by a model running the record of clients.

## How it showed
A timeout came between a division by zero and its `EXCEPTION` handler. The client got `22012`, and not `57014`, once in 6,000 statements.

## Cause
By reading, the search for a handler in `routine/interpreter.rs` stops at an interrupt, and returns the earlier error.

## Fix
Once a handler matches, a pending interrupt takes the error's place, as if it had struck in the handler's first step. An outer handler that names `query_canceled` can catch it.

## Test
`a_timeout_between_an_error_and_its_handler_takes_the_errors_place`, in `crates/sql/src/routine/mod.rs`.
