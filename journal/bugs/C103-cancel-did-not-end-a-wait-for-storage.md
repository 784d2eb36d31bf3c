# C103: a canceled statement's error waited for storage without end

Found by a model testing clients and connectors.

## How it showed
Storage paused for 8 s. A statement that was still running was canceled after 0.4 s, and its client heard nothing until storage was back.

## Cause
The statement used the cancel up. Its error then waited for what the statement had read, and the outbox found no interrupt.

## Fix
The error's clearance says that its statement was canceled, and the outbox gives it, and the replies before it, half a second.
The cost is that a cancel now ends the connection whenever storage takes longer than that, as a timeout did already.

## Test
`a_cancel_that_ends_a_statement_also_ends_its_errors_wait_for_storage`, in `crates/server/tests/server/outcomes.rs`.
